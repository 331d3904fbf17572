# Fewer events for an entry and for an idle second
