# Journal

The files here record design decisions and measurements, and [bugs/](bugs) has one file for each bug.

Many commit hashes in them are not in this repository: the work between `3edd1cc` and `611794d` was squashed into `611794d`.
