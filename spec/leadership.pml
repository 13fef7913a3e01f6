// Two coordinators take turns to lead: src/coordinator/election/election.cpp, with the writes of
// JobBoard::add and RecordedJob::save and the reads of FrontDesk.
//
// Two clients submit a job each, and repeat that until it is acknowledged. The first job's count
// rises, and clients ask for it. A process may stand still between any two steps, so a leader can
// be paused for as long as it takes to replace it, and then go on as if it still led.
//
// A new leader reads the jobs with its claim, and the count in a second page. If a claim's answer
// is lost, it takes that claim up again under the same term.

#define FAULTS 2
#include "faults.pml"

#define CLIENTS 2
#define FINAL 2

#define NOTHING 0
#define CLAIM 1
#define ADD_JOB 2
#define SET_COUNT 3
#define SHOW_JOB 4
#define SHOW_COUNT 5
#define PAGE 6
#define RECLAIM 7

typedef Records {
  byte jobs;                // The last number given.
  byte owner[CLIENTS + 1];  // Each job's request key.
  byte count
};

// etcd.
byte key_term;
byte key_sequence;
bit key_owner;
Records etcd;

byte leading[2];  // The term that each coordinator believes it holds.

// What the clients have been told.
byte acknowledged[CLIENTS + 1];  // The job's number, by request key.
byte shown;
bool fell;

#define IS_WRITE (kind == ADD_JOB || kind == SET_COUNT || kind == PAGE)
#define IS_VACANT (key_term == 0 || leading[1 - self] != key_term)
#define CAN_COUNT (memory.jobs > 0 && memory.count < FINAL)
#define HAS_NEWS (memory.count != shown && !fell)
#define HAS_WORK (acknowledged[1] == 0 || acknowledged[2] == 0 || CAN_COUNT || HAS_NEWS)

// The key sorts before "term, sequence + 1".
#define SORTS_BEFORE (key_term < term || key_term == term && key_sequence <= sequence)
#if defined(UNFENCED_WRITE)
#define FENCE (IS_WRITE || SORTS_BEFORE)
#elif defined(FENCED_BY_TERM_ALONE)
#define FENCE (key_term <= term)
#elif defined(UNCONFIRMED_READ)
#define FENCE (!IS_WRITE || SORTS_BEFORE)
#else
#define FENCE SORTS_BEFORE
#endif
// A claim names the key that it saw.
#define IS_CLAIM (kind == CLAIM || kind == RECLAIM)
#define PASSES (IS_CLAIM -> key_term == term && key_sequence == sequence : FENCE)

inline change(records) {
  if
  :: kind == ADD_JOB -> records.jobs = value; records.owner[value] = client
  :: kind == SET_COUNT -> records.count = value
  :: else
  fi
}

inline apply() {
  if
  :: kind == CLAIM -> key_term = term + 1; key_sequence = 0; key_owner = self
  :: IS_WRITE -> key_term = term; key_sequence = sequence; change(etcd)
  :: else
  fi
}

// A transaction whose answer never came. It lands at any later time, or never.
proctype InDoubt(bit self; byte kind, term, sequence, value, client) {
  atomic {
    if
    :: PASSES -> apply()
    :: skip
    fi;
    self = 0; kind = NOTHING; term = 0; sequence = 0; value = 0; client = 0
  }
}

#define NUMBER_FOR(key) (memory.owner[1] == key -> 1 : (memory.owner[2] == key -> 2 : 0))

inline take_up_work() {
  if
  :: acknowledged[1] == 0 -> client = 1
  :: acknowledged[2] == 0 -> client = 2
  :: CAN_COUNT -> kind = SET_COUNT; value = memory.count + 1
  :: HAS_NEWS -> kind = SHOW_COUNT
  fi;
  if
  :: client != 0 && NUMBER_FOR(client) != 0 -> kind = SHOW_JOB; value = NUMBER_FOR(client)
  :: client != 0 && NUMBER_FOR(client) == 0 -> kind = ADD_JOB; value = memory.jobs + 1
  :: else
  fi;
#ifdef EARLY_ACKNOWLEDGEMENT
  acknowledged[client] = value;
#endif
  sequence = sequence + IS_WRITE
}

// As soon as the transaction has landed: a later answer could only be easier to justify.
inline answer() {
  change(memory);
  if
  :: client != 0 -> acknowledged[client] = value
  :: kind == PAGE -> memory.count = etcd.count
  :: kind == SHOW_COUNT -> fell = memory.count < shown; shown = memory.count
  :: else
  fi
}

inline stand_by() {
  leading[self] = 0;
  kind = NOTHING; term = 0; sequence = 0; value = 0; client = 0;
  memory.jobs = 0; memory.owner[1] = 0; memory.owner[2] = 0; memory.count = 0
}

inline take_office() {
  term = key_term;
  leading[self] = term;
  claimed = 0;
  memory.jobs = etcd.jobs; memory.owner[1] = etcd.owner[1]; memory.owner[2] = etcd.owner[2];
  kind = PAGE; sequence = 1
}

proctype Coordinator(bit self) {
  byte kind, term, sequence, value, client;  // The transaction under way.
  byte claimed;                              // The term of a claim that got no answer.
  Records memory;
  do
  :: atomic { kind == NOTHING && leading[self] != 0 && HAS_WORK -> take_up_work() }
  // The key stands still, for want of a leader or because the leader is slow.
  :: atomic { kind == NOTHING && leading[self] == 0 && (IS_VACANT || faults > 0) ->
       faults = faults - !IS_VACANT;
       kind = CLAIM; term = key_term; sequence = key_sequence }
  :: atomic { kind == NOTHING && claimed != 0 && key_term == claimed && key_owner == self &&
              key_sequence == 0 ->
       kind = RECLAIM; term = key_term }
  :: atomic { kind != NOTHING && PASSES ->
       apply();
       if
       :: IS_CLAIM -> take_office()
       :: else -> answer(); kind = NOTHING; value = 0; client = 0
       fi }
  :: atomic { kind != NOTHING && !PASSES -> stand_by() }
  // No answer comes. It sends the same again, or else it resigns or crashes.
  :: atomic { kind != NOTHING && faults > 0 ->
       faults--;
       run InDoubt(self, kind, term, sequence, value, client);
       claimed = (kind == CLAIM -> term + 1 : claimed);
       if
       :: !IS_CLAIM
       :: stand_by()
       fi }
  :: atomic { leading[self] != 0 && faults > 0 -> faults--; stand_by() }
  od
}

init {
  atomic { run Coordinator(0); run Coordinator(1) }
}

#define IS_KEPT(key) (acknowledged[key] == 0 || etcd.owner[acknowledged[key]] == key)

ltl no_job_lost { [] (IS_KEPT(1) && IS_KEPT(2)) }
ltl one_job_a_key { [] (etcd.jobs < 2 || etcd.owner[1] != etcd.owner[2]) }
ltl never_falls { [] !fell }
ltl finishes { <> (faults == 0 && acknowledged[1] && acknowledged[2] && shown == FINAL) }
