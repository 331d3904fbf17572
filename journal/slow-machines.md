# Machines whose links are full

It goes on from [where the time goes](where-the-time-goes.md). The measurements are being added.
