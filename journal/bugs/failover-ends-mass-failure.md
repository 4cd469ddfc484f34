# A new manager leader ended the extended grace period of a mass failure

- **Found by** reading, and reproduced in the model of the manager.
- **Symptom.** With four failure domains `down` for longer than the ordinary grace period, a failover made them `out` at once.
- **Cause.** The leader planned its first update before its failure detector had counted the domains.
- **Fix.** The detector counts them when it is constructed.
- **Test.** `MembershipTest.FailoverKeepsTheExtendedGracePeriodOfAMassFailure`.
