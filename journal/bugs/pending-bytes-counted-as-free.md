# The space that a drain or a code change needed counted as free

**Found by** the operations tester (a model).

**Symptom.** Writes during a drain, or a change to a code with more overhead, filled the drives to 90-100%, and two later losses
were never rebuilt.

**Cause.** The free space counted only the bytes on drives in service, and a code change was not checked at all.

**Fix.** The budget is charged with the bytes in leaving slots and with the growth of the stripes that restriping will narrow. A
code that does not fit is refused.

**Cost.** Bytes that a drain is copying count twice until their task ends. A cluster that has shrunk from twelve servers to ten
is full 6% earlier.

**Test.** `TheBytesThatADrainHasYetToCopyAreNotFree`, `ACodeInWhichTheDataDoesNotFitIsRefused`, `TheGrowthOfACodeChangeIsNotFree`
and `ShrunkenClusterTest`.
