# Suspending the replicas that a recovery replaces

## Problem

A recovery reads the position of a lost group's survivors, and starts new replicas some seconds later. A voter that returned meanwhile gave the old group
a leader, whose confirmed changes [were dropped](bugs/recovery-drops-files-of-elected-leader.md).

## Options

| Option | Assessment |
| --- | --- |
| A fresher last survey | Leaves a window, because the command can be paused. |
| Each new member compares its old replica with the source | Built, but not enough: the survivors need not be among the new members. |
| Suspend from the start of the command | Lost servers that return during a long copy could not end the outage. |
| Suspend until the lock expires | A paused command could activate after the replicas have resumed, or be killed after an activation. |
| **Suspend after the copy, until every new member has cancelled** | Chosen. |

## Why it is safe

A suspended replica appends nothing, and its position is returned by the call that suspends it. It resumes only after each new member has answered that it has no
replica of the new generation, and refuses its activation from then on. So either the old replicas resume or new ones start, never both.

It answers votes with a rejection and claims a better log. A cold election cannot omit such a voter, so lost servers that restart elect no leader among themselves either.

## Limits

- The suspension is in memory. A restart of a survivor fails the command if that happens before its last survey, and ends the suspension in any case.
- A quorum that was only paused or cut off needs no survivor. The runbook therefore still requires stopping the lost servers.
- If the command is killed and a new member is lost too, the survivors stay suspended until the next command.
- Servers of earlier releases ignore the request.
