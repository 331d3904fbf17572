# Closing by one list of interruptions

Release 0.10.0 inferred outages from seven signs, and a weak one held an office for up to 100 s past its closing time. That was 11 min 40 s after last call by default. The default closing time is now twelve minutes after last call, which serves those voters with no sign at all. The price is that every total comes two minutes later after the voters' deadline.
