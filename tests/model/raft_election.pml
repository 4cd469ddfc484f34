/* A model of the election, recovery, commit and membership rules of docs/design/raft.md. check-model runs it.
 *
 * Initially, replicas 0 to 4 are voters, replica 5 is a learner, and replica 0 leads term 1. The model has no clock: any replica
 * can campaign at any time, and any timeout of a cold election can expire at once, except that of a silent voter, which
 * defines "impaired". A request is delivered after any delay, any number of times, or never.
 *
 * Abstractions:
 * - All logs are paths in one tree of entries, so the id of its last entry identifies a log. There are no snapshots.
 * - A response takes effect at once, and the receiver never learns that it has become outdated.
 * - Pre-votes, counters and term gaps are omitted. They only prevent elections, or select among the modeled terms.
 * - A rollback restores any prefix of the current log, and any earlier term.
 */

/* Bounds. */
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef COMMANDS
#define COMMANDS 1
#endif
/* Promotions, removals and replacements. */
#ifndef MEMBERSHIP_CHANGES
#define MEMBERSHIP_CHANGES 0
#endif
/* With 1, all replicas may also restart together, and a timeout between two unimpaired replicas never expires. */
#ifndef POWER_CUTS
#define POWER_CUTS 0
#endif

/* Each mutation removes one part of the protocol, and must produce a violation. */
#define NONE 0
#define COUNT_RECOVERING_VOTES 1
#define OMIT_VOTERS_WITHOUT_PROOF 2
#define IGNORE_REQUIRED_VOTERS 3
#define SKIP_VOTE_CONFIRMATION 4
#define SKIP_RECOVERY_CONFIRMATION 5
#define SKIP_RECOVERY_CATCH_UP 6
#define COUNT_RECOVERING_ACKNOWLEDGEMENTS 7
#define SKIP_JOINT_MEMBERSHIP 8
#ifndef MUTATION
#define MUTATION NONE
#endif

#if MEMBERSHIP_CHANGES > 0
#define REPLICAS 6
#else
#define REPLICAS 5
#endif
#define CAMPAIGNS (ELECTIONS + 1)
#define MAX_TERM (ELECTIONS + 1)
/* At most 8, because a set of entries is one byte. */
#define ENTRIES (1 + ELECTIONS + COMMANDS + MEMBERSHIP_CHANGES + (REPLICAS - 5) * CAMPAIGNS)
#define NO_CAMPAIGN 255

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (bit_counts[set])
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define IS_QUORUM(set, entry) (IS_MAJORITY(set, entries[entry].old_voters) && IS_MAJORITY(set, entries[entry].new_voters))
#define VOTERS(entry) (entries[entry].old_voters | entries[entry].new_voters)
#define HAS_ENTRY(log, entry) CONTAINS(entries[log].prefix, entry)
#define IS_BETTER_LOG(log, other) \
  (entries[log].term > entries[other].term || (entries[log].term == entries[other].term && log > other))

typedef Entry {
  byte term;
  byte prefix;      /* This entry and its predecessors. */
  byte old_voters;  /* The two sets differ in a joint membership. */
  byte new_voters;
  byte acknowledgements;
}

/* One candidacy, and the leadership that follows it. */
mtype = { CANDIDATE, LEADER, FORMER_CANDIDATE, FORMER_LEADER };
typedef Campaign {
  mtype state;
  byte owner;
  byte term;
  byte log;
  byte barrier;          /* This entry must commit before the next membership change. */
  byte recovered_votes;  /* For SKIP_VOTE_CONFIRMATION: includes the votes that a restart has invalidated. */
}

typedef Replica {
  byte term;
  byte log;
  byte vote;  /* The campaign that this process supports in `term`. */
  byte recovery_campaign;
  byte recovery_entry;
  byte recovery_confirmations;
}

Entry entries[ENTRIES];
Campaign campaigns[CAMPAIGNS];
Replica replicas[REPLICAS];
byte committed_entries = 1;
byte learners = 32;  /* The initial learner, even after its promotion. */
byte impaired_replicas, recovering_replicas;
byte undecided_replicas;  /* They have adopted their term from a response, and can still vote in it. */
byte entry_count = 1, campaign_count = 1;
byte restart_count, power_cut_count, command_count, change_count;

/* The parameters of the next step. */
byte replica, campaign, entry, term;
hidden byte bit_counts[64];
hidden short swapped_value;
hidden byte i, other, supporters, agreeing_supporters, has_won, is_cold, next_old_voters, next_new_voters;

#define SELF replicas[replica]
#define CAMPAIGN campaigns[campaign]
#define FAILED_REPLICAS (power_cut_count > 0 -> 63 : impaired_replicas)
#define HAS_QUORUM_FAILED IS_QUORUM(FAILED_REPLICAS, CAMPAIGN.log)
/* VoterMonitor::is_absent can return true. */
#define MAY_BE_ABSENT(observer, voter) \
  (CONTAINS(impaired_replicas, observer) || CONTAINS(impaired_replicas, voter) || \
   (POWER_CUTS == 0 && (HAS_QUORUM_FAILED || MUTATION == OMIT_VOTERS_WITHOUT_PROOF)))
/* VoterMonitor::list_required_voters must list `voter`, which is in the candidate's membership. */
#define IS_REQUIRED(observer, voter) \
  (!MAY_BE_ABSENT(observer, voter) && \
   (!HAS_QUORUM_FAILED || IS_BETTER_LOG(replicas[voter].log, replicas[observer].log) || \
    replicas[voter].term != CAMPAIGN.term || !CONTAINS(undecided_replicas, voter)))

/* Sets `variable` to any value below `count`. */
inline choose_below(variable, count) {
  if
  :: variable = 0
  :: count > 1 -> variable = 1
  :: count > 2 -> variable = 2
  :: count > 3 -> variable = 3
  :: count > 4 -> variable = 4
  :: count > 5 -> variable = 5
  :: count > 6 -> variable = 6
  :: count > 7 -> variable = 7
  fi
}

inline clear_recovery(replica_index) {
  replicas[replica_index].recovery_campaign = NO_CAMPAIGN;
  replicas[replica_index].recovery_entry = 0;
  replicas[replica_index].recovery_confirmations = 0
}

inline become_follower() {
  undecided_replicas = undecided_replicas & ~BIT(replica);
  SELF.vote = NO_CAMPAIGN;
  for (i : 0 .. campaign_count - 1) {
    if
    :: campaigns[i].owner == replica && campaigns[i].state == CANDIDATE ->
       campaigns[i].state = FORMER_CANDIDATE;
       for (other : 0 .. REPLICAS - 1) {
         replicas[other].vote = (replicas[other].vote == i -> NO_CAMPAIGN : replicas[other].vote)
       }
    :: campaigns[i].owner == replica && campaigns[i].state == LEADER ->
       campaigns[i].state = FORMER_LEADER;
       for (other : 0 .. REPLICAS - 1) {
         if
         :: replicas[other].recovery_campaign == i -> clear_recovery(other)
         :: else
         fi
       }
       for (other : 0 .. entry_count - 1) {
         entries[other].acknowledgements =
             (entries[other].term == campaigns[i].term -> 0 : entries[other].acknowledgements)
       }
    :: else
    fi
  }
}

inline restart_replica() {
  become_follower();
  clear_recovery(replica);
  recovering_replicas = recovering_replicas | BIT(replica)
}

inline commit_entries() {
  for (i : 0 .. entry_count - 1) {
    if
    :: entries[i].term == CAMPAIGN.term && IS_QUORUM(entries[i].acknowledgements, CAMPAIGN.log) ->
       /* State machine safety: all committed entries are in one log. */
       assert(CONTAINS(committed_entries, i) || (committed_entries & ~entries[i].prefix) == 0);
       committed_entries = committed_entries | entries[i].prefix;
       entries[i].acknowledgements = 0
    :: else
    fi
  }
}

/* Leader completeness: the leader of a later term has the last committed entry. */
inline check_leader_completeness() {
  for (i : 0 .. campaign_count - 1) {
    for (other : 0 .. entry_count - 1) {
      assert(campaigns[i].state != LEADER || !CONTAINS(committed_entries, other) ||
             entries[other].term >= campaigns[i].term || HAS_ENTRY(campaigns[i].log, other) ||
             (committed_entries >> (other + 1)) != 0)
    }
  }
}

inline append_entry(old_set, new_set) {
  entries[entry_count].term = CAMPAIGN.term;
  entries[entry_count].prefix = entries[CAMPAIGN.log].prefix | BIT(entry_count);
  entries[entry_count].old_voters = old_set;
  entries[entry_count].new_voters = new_set;
  entries[entry_count].acknowledgements = BIT(CAMPAIGN.owner);
  CAMPAIGN.log = entry_count;
  replicas[CAMPAIGN.owner].log = entry_count;
  entry_count++;
  commit_entries()
}

#define OLD_VOTERS entries[CAMPAIGN.log].old_voters
#define NEW_VOTERS entries[CAMPAIGN.log].new_voters

inline append_barrier(old_set, new_set) {
  CAMPAIGN.barrier = entry_count;
  append_entry(old_set, new_set)
}

/* Election::apply_election_rule. After the confirmation round, the supporters are those that hold the vote now. */
inline apply_election_rule() {
  supporters = 0;
  for (i : 0 .. REPLICAS - 1) { supporters = supporters | (replicas[i].vote == campaign) << i }
  agreeing_supporters = supporters;
  for (i : 0 .. REPLICAS - 1) {
    if
    :: CONTAINS(VOTERS(CAMPAIGN.log) & ~supporters, i) ->
       for (other : 0 .. REPLICAS - 1) {
         if
         :: !MAY_BE_ABSENT(CAMPAIGN.owner, i) || (MUTATION != IGNORE_REQUIRED_VOTERS && IS_REQUIRED(other, i)) ->
            agreeing_supporters = agreeing_supporters & ~BIT(other)
         :: else
         fi
       }
    :: else
    fi
  }
  other = (MUTATION == COUNT_RECOVERING_VOTES -> supporters : supporters & ~recovering_replicas);
  is_cold = !IS_QUORUM(other | CAMPAIGN.recovered_votes, CAMPAIGN.log);
  has_won = !is_cold || IS_QUORUM(agreeing_supporters, CAMPAIGN.log)
}

inline become_leader() {
  for (i : 0 .. campaign_count - 1) {
    /* Election safety: a term has at most one leader. */
    assert(campaigns[i].term != CAMPAIGN.term ||
           (campaigns[i].state != LEADER && campaigns[i].state != FORMER_LEADER))
  }
  CAMPAIGN.state = LEADER;
  CAMPAIGN.recovered_votes = 0;
  append_barrier(OLD_VOTERS, NEW_VOTERS);
  replica = CAMPAIGN.owner;
  clear_recovery(replica);
  recovering_replicas = recovering_replicas & ~BIT(replica);
  for (replica : 0 .. REPLICAS - 1) {
    SELF.vote = (SELF.vote == campaign -> NO_CAMPAIGN : SELF.vote);
    if
    :: is_cold && CONTAINS(supporters & recovering_replicas, replica) ->
       SELF.recovery_campaign = campaign;
       SELF.recovery_entry = CAMPAIGN.log;
       SELF.recovery_confirmations = 63
    :: else
    fi
  }
}

/* Leader::handle_append_result, for a response of `replica` that acknowledges `entry`. */
inline handle_append_result() {
  if
  :: CONTAINS(recovering_replicas, replica) && SELF.recovery_campaign != campaign ->
     SELF.recovery_campaign = campaign;
     SELF.recovery_entry = CAMPAIGN.log;
     SELF.recovery_confirmations = (MUTATION == SKIP_RECOVERY_CONFIRMATION -> 63 : BIT(CAMPAIGN.owner))
  :: else
  fi;
  if
  :: SELF.recovery_confirmations == 63 && (HAS_ENTRY(entry, SELF.recovery_entry) || MUTATION == SKIP_RECOVERY_CATCH_UP) ->
     recovering_replicas = recovering_replicas & ~BIT(replica);
     clear_recovery(replica)
  :: else
  fi;
  for (i : 0 .. REPLICAS - 1) {
    if
    :: replicas[i].recovery_campaign == campaign &&
       (!CONTAINS(recovering_replicas, replica) || SELF.recovery_confirmations == 63) ->
       other = replicas[i].recovery_confirmations | BIT(replica);
       replicas[i].recovery_confirmations = (IS_QUORUM(other, CAMPAIGN.log) -> 63 : other)
    :: else
    fi
  }
  for (i : 0 .. entry_count - 1) {
    if
    :: (!CONTAINS(recovering_replicas, replica) || MUTATION == COUNT_RECOVERING_ACKNOWLEDGEMENTS) &&
       HAS_ENTRY(entry, i) && entries[i].term == CAMPAIGN.term && !CONTAINS(committed_entries, i) ->
       entries[i].acknowledgements = entries[i].acknowledgements | BIT(replica)
    :: else
    fi
  }
  commit_entries()
}

inline run_campaign_step() {
  if
  :: (CAMPAIGN.state == CANDIDATE || CAMPAIGN.state == FORMER_CANDIDATE) &&
     SELF.term < CAMPAIGN.term + CONTAINS(undecided_replicas, replica) &&
     CONTAINS(VOTERS(CAMPAIGN.log), replica) && !IS_BETTER_LOG(SELF.log, CAMPAIGN.log) ->
     d_step { /* `replica` grants its vote. */
       become_follower();
       SELF.term = CAMPAIGN.term;
       SELF.vote = campaign;
       if
       :: MUTATION == SKIP_VOTE_CONFIRMATION ->
          CAMPAIGN.recovered_votes = CAMPAIGN.recovered_votes | (BIT(replica) & ~recovering_replicas)
       :: else
       fi
     }
  :: power_cut_count > 0 && CAMPAIGN.state == CANDIDATE && SELF.term < CAMPAIGN.term &&
     !CONTAINS(impaired_replicas, replica) ->
     d_step { /* `replica` adopts the term. In the other cases, that enables no further step. */
       become_follower();
       SELF.term = CAMPAIGN.term;
       undecided_replicas = undecided_replicas | BIT(replica)
     }
  :: CAMPAIGN.state == CANDIDATE && replica == CAMPAIGN.owner ->
     d_step {
       apply_election_rule();
       if
       :: has_won -> become_leader()
       :: else
       fi;
       skip
     }
  :: (CAMPAIGN.state == LEADER || CAMPAIGN.state == FORMER_LEADER) && replica != CAMPAIGN.owner &&
     SELF.term <= CAMPAIGN.term ->
     choose_below(entry, entry_count);
     d_step { /* `replica` receives the leader's log up to `entry`. */
       if
       :: HAS_ENTRY(CAMPAIGN.log, entry) ->
          become_follower();
          SELF.term = CAMPAIGN.term;
          SELF.log = (HAS_ENTRY(SELF.log, entry) -> SELF.log : entry);
          if
          :: CAMPAIGN.state == LEADER -> handle_append_result()
          :: else
          fi
       :: else
       fi;
       skip
     }
  :: CAMPAIGN.state == LEADER && replica == CAMPAIGN.owner && command_count < COMMANDS ->
     d_step { append_entry(OLD_VOTERS, NEW_VOTERS); command_count++ }
  :: CAMPAIGN.state == LEADER && replica == CAMPAIGN.owner && CONTAINS(committed_entries, CAMPAIGN.barrier) &&
     OLD_VOTERS != NEW_VOTERS ->
     d_step { append_barrier(NEW_VOTERS, NEW_VOTERS); skip }
  :: CAMPAIGN.state == LEADER && CONTAINS(committed_entries, CAMPAIGN.barrier) && OLD_VOTERS == NEW_VOTERS &&
     change_count < MEMBERSHIP_CHANGES ->
     change_count++;
     if
     :: CONTAINS(learners & ~NEW_VOTERS, replica) ->
        d_step { append_barrier(NEW_VOTERS | learners, NEW_VOTERS | learners); skip }
     :: CONTAINS(NEW_VOTERS & ~learners, replica) && COUNT(NEW_VOTERS) > 4 ->
        d_step { append_barrier(NEW_VOTERS & ~BIT(replica), NEW_VOTERS & ~BIT(replica)); skip }
     :: CONTAINS(NEW_VOTERS, replica) && (NEW_VOTERS & learners) == 0 ->
        d_step {
          next_new_voters = NEW_VOTERS & ~BIT(replica) | learners;
          next_old_voters = (MUTATION == SKIP_JOINT_MEMBERSHIP -> next_new_voters : OLD_VOTERS);
          append_barrier(next_old_voters, next_new_voters);
          skip
        }
     :: else -> change_count--
     fi
  :: else
  fi
}

inline run_replica_step() {
  if
  :: campaign_count < CAMPAIGNS && SELF.term < MAX_TERM ->
     choose_below(term, MAX_TERM - SELF.term);
     d_step { /* `replica` campaigns. */
       become_follower();
       SELF.term = SELF.term + 1 + term;
       SELF.vote = campaign_count;
       campaigns[campaign_count].state = CANDIDATE;
       campaigns[campaign_count].owner = replica;
       campaigns[campaign_count].term = SELF.term;
       campaigns[campaign_count].log = SELF.log;
       campaign_count++
     }
  :: restart_count < RESTARTS && CONTAINS(impaired_replicas, replica) ->
     choose_below(entry, entry_count);
     choose_below(term, SELF.term + 1);
     d_step { /* `replica` restarts with `term`, and with its log up to `entry`. */
       if
       :: HAS_ENTRY(SELF.log, entry) && term >= entries[entry].term ->
          restart_replica();
          SELF.log = entry;
          SELF.term = term;
          restart_count++
       :: else
       fi
     }
  :: power_cut_count < POWER_CUTS && replica == 0 ->
     d_step {
       for (replica : 0 .. REPLICAS - 1) { restart_replica() }
       power_cut_count++
     }
  :: CONTAINS(recovering_replicas, replica) ->
     choose_below(entry, entry_count);
     d_step { /* RaftCore::try_append_missing_entries. */
       if
       :: entry != SELF.log && HAS_ENTRY(entry, SELF.log) ->
          become_follower();
          SELF.log = entry;
          SELF.term = (entries[entry].term > SELF.term -> entries[entry].term : SELF.term)
       :: else
       fi
     }
  :: else
  fi
}

/* Symmetry reduction: renumbers the replicas, so that states that differ only in the numbering become equal. */
#define SORT_KEY(index) \
  (CONTAINS(impaired_replicas, index) << 26 | CONTAINS(learners, index) << 25 | replicas[index].term << 22 | \
   replicas[index].log << 19 | (replicas[index].vote & 3) << 17 | (replicas[index].recovery_campaign & 3) << 15 | \
   CONTAINS(recovering_replicas, index) << 14 | reference_keys[index])
hidden short reference_keys[REPLICAS];

inline swap_values(first, second) {
  swapped_value = first;
  first = second;
  second = swapped_value
}

inline swap_bits(set) { set = set ^ (((set >> replica ^ set >> (replica + 1)) & 1) * 3 << replica) }

inline swap_with_next_replica() {
  swap_values(SELF.term, replicas[replica + 1].term);
  swap_values(SELF.log, replicas[replica + 1].log);
  swap_values(SELF.vote, replicas[replica + 1].vote);
  swap_values(SELF.recovery_campaign, replicas[replica + 1].recovery_campaign);
  swap_values(SELF.recovery_entry, replicas[replica + 1].recovery_entry);
  swap_values(SELF.recovery_confirmations, replicas[replica + 1].recovery_confirmations);
  swap_values(reference_keys[replica], reference_keys[replica + 1]);
  swap_bits(learners);
  swap_bits(undecided_replicas);
  swap_bits(impaired_replicas);
  swap_bits(recovering_replicas);
  for (i : 0 .. REPLICAS - 1) { swap_bits(replicas[i].recovery_confirmations) }
  for (i : 0 .. entry_count - 1) {
    swap_bits(entries[i].old_voters);
    swap_bits(entries[i].new_voters);
    swap_bits(entries[i].acknowledgements)
  }
  for (i : 0 .. campaign_count - 1) {
    swap_bits(campaigns[i].recovered_votes);
    campaigns[i].owner = campaigns[i].owner + (campaigns[i].owner == replica) - (campaigns[i].owner == replica + 1)
  }
}

inline sort_replicas() {
  for (replica : 0 .. REPLICAS - 1) {
    reference_keys[replica] = 0;
    for (i : 0 .. entry_count - 1) {
      other = CONTAINS(entries[i].acknowledgements, replica) + 3 * CONTAINS(entries[i].new_voters, replica);
      reference_keys[replica] = reference_keys[replica] + (other << i)
    }
    for (i : 0 .. campaign_count - 1) {
      reference_keys[replica] = reference_keys[replica] + ((campaigns[i].owner == replica) << (10 + i))
    }
  }
  replica = 0;
  do
  :: replica == REPLICAS - 1 -> break
  :: replica < REPLICAS - 1 && SORT_KEY(replica) > SORT_KEY(replica + 1) ->
     swap_with_next_replica();
     replica = replica - (replica > 0)
  :: else -> replica++
  od
}

init {
  atomic {
    d_step {
      for (i : 1 .. 63) { bit_counts[i] = bit_counts[i / 2] + i % 2 }
      entries[0].term = 1;
      entries[0].prefix = 1;
      entries[0].old_voters = 31;
      entries[0].new_voters = 31;
      campaigns[0].state = LEADER;
      campaigns[0].term = 1;
      for (replica : 0 .. REPLICAS - 1) {
        SELF.term = 1;
        SELF.vote = NO_CAMPAIGN;
        clear_recovery(replica)
      }
      replica = 0
    }
    /* The other pairs are symmetric to these. */
    if
    :: impaired_replicas = BIT(1) | BIT(2)
    :: impaired_replicas = BIT(0) | BIT(1)
    :: MEMBERSHIP_CHANGES > 0 -> impaired_replicas = BIT(0) | learners
    :: MEMBERSHIP_CHANGES > 0 -> impaired_replicas = BIT(1) | learners
    fi
  }
  do
  :: atomic {
       choose_below(replica, REPLICAS);
       if
       :: choose_below(campaign, campaign_count); run_campaign_step()
       :: run_replica_step()
       fi;
       skip;
       d_step {
         check_leader_completeness();
         sort_replicas();
         replica = 0;
         campaign = 0;
         entry = 0;
         term = 0
       }
     }
  od
}
