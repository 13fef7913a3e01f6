// One tile is kept, recorded and pruned: src/worker/tiles/film_keeper.cpp, src/store/tile_store.cpp,
// src/coordinator/film/film_ledger.cpp and Job::record_counts.
//
// attempts.pml shows that a state is right whoever made it, so here a state is just its count, and
// a set of states is a mask. Reports and plans are numbered, and one that is late is never applied
// over a newer one. So their loss and delay are a view that stays stale for any length of time.

#define FAULTS 2
#include "faults.pml"

#define WORKERS 3
#define NOBODY WORKERS
#define FINAL 2

#define BIT(count) (1 << ((count) - 1))
#define TOP(states) ((states) >= BIT(2) -> 2 : (states))

typedef Plan {
  bit is_home;
  bit is_keeper;
  byte best  // The highest count that any other worker has, if that is better than its own.
};

// The workers.
byte synced[WORKERS];
byte unsynced[WORKERS];
bool gone[WORKERS];
Plan plan[WORKERS + 1];

// The leader.
byte reported[WORKERS];  // Nothing, for a worker that is down.
bool down[WORKERS + 1];
byte first = NOBODY;
byte second = NOBODY;
byte recorded;
byte recording;  // The count on its way to etcd.

byte etcd;
byte shown;  // To clients, who ask all the time.
bool fell;
byte disks_lost;

#define HELD(w) (synced[w] | unsynced[w])
#define PROGRESS(w) MAX(TOP(HELD(w)), plan[w].best)
#define NONE_GONE !(gone[0] || gone[1] || gone[2])
#define ANYWHERE (HELD(0) | HELD(1) | HELD(2))

// FilmLedger::publish, for worker w.
#define NEXT(w) (((w) + 1) % WORKERS)
#define BEST(w) TOP(reported[NEXT(w)] | reported[NEXT(NEXT(w))])
#define KEEPS(w) ((w) == first || (w) == second)
#define BETTER(w) (KEEPS(w) && BEST(w) > TOP(HELD(w)) -> BEST(w) : 0)
#define PLAN_IS_STALE(w) \
  (plan[w].is_home != (w == first) || plan[w].is_keeper != KEEPS(w) || plan[w].best != BETTER(w))

#ifdef EARLY_REPORT
#define REPORT(w) HELD(w)
#else
#define REPORT(w) synced[w]
#endif

#ifdef EARLY_PRUNING
#define MAY_PRUNE(w) (PROGRESS(w) == FINAL)
#else
#define MAY_PRUNE(w) (recorded == FINAL && MAX(PROGRESS(w), BEST(w)) == FINAL)
#endif

#define PUT(w, count) unsynced[w] = unsynced[w] | BIT(count) & ~synced[w]

proctype Worker(byte w) {
  do
  // A unit is added to the state at its first sample. The sum is sent to the other keeper; if
  // that is lost, a later plan has it fetched.
  :: atomic { plan[w].is_home && PROGRESS(w) < FINAL && PROGRESS(w) == TOP(HELD(w)) ->
       PUT(w, PROGRESS(w) + 1);
       if
       :: plan[second].is_keeper -> PUT(second, PROGRESS(w))
       :: skip
       fi }
  :: d_step { plan[w].best > TOP(HELD(w)) && ANYWHERE & BIT(plan[w].best) ->
       PUT(w, plan[w].best);
       plan[w].best = 0 }
  :: d_step { unsynced[w] != 0 -> synced[w] = HELD(w); unsynced[w] = 0 }
  :: d_step { !gone[w] && (down[w] || reported[w] != REPORT(w)) ->
       reported[w] = REPORT(w);
       down[w] = false }
  :: d_step { !gone[w] && first != NOBODY && PLAN_IS_STALE(w) ->
       plan[w].is_home = w == first;
       plan[w].is_keeper = KEEPS(w);
       plan[w].best = BETTER(w) }
  :: d_step { HELD(w) & BIT(1) && !PLAN_IS_STALE(w) && MAY_PRUNE(w) ->
       synced[w] = synced[w] & ~BIT(1);
       unsynced[w] = unsynced[w] & ~BIT(1) }

  :: atomic { faults > 0 && !gone[w] ->
       faults--;
       if
       :: down[w] = true; reported[w] = 0  // It is cut off, and goes on with its old plan.
       :: unsynced[w] = 0;
          plan[w].is_home = 0; plan[w].is_keeper = 0; plan[w].best = 0;
          if
          :: skip                                                      // It restarts,
          :: disks_lost++; synced[w] = 0                               // or on an empty disk,
          :: synced[w] >= BIT(2) -> disks_lost++; synced[w] = BIT(1)   // or on an old one,
          :: NONE_GONE -> disks_lost++; synced[w] = 0; gone[w] = true  // or never.
          fi
       fi }
  :: d_step { gone[w] && !down[w] -> down[w] = true; reported[w] = 0 }
  od
}

#define TWINS (reported[0] & reported[1] | reported[0] & reported[2] | reported[1] & reported[2])
#ifdef ONE_KEEPER
#define RECORDABLE TOP(reported[0] | reported[1] | reported[2])
#else
#define RECORDABLE TOP(TWINS)
#endif

// Any will do, so this covers whichever FilmLedger::deal and mend would choose.
inline choose(keeper, other) {
  if
  :: !down[0] && other != 0 -> keeper = 0
  :: !down[1] && other != 1 -> keeper = 1
  :: !down[2] && other != 2 -> keeper = 2
  fi
}

#ifdef EARLY_COUNT
#define ANSWER MAX(recorded, recording)
#else
#define ANSWER recorded
#endif

inline tell_clients() {
  fell = ANSWER < shown;
  shown = ANSWER
}

#define TWO_ARE_UP (down[0] + down[1] + down[2] < 2)

proctype Leader() {
  do
  :: atomic { TWO_ARE_UP && (down[first] || down[second]) ->
       if
       :: down[first] && down[second] -> choose(first, NOBODY)
       :: down[first] && !down[second] -> first = second
       :: else
       fi;
       choose(second, first) }
  :: d_step { recording == 0 && RECORDABLE > recorded -> recording = RECORDABLE; tell_clients() }
  :: d_step { recording > etcd -> etcd = recording }
  :: d_step { recording != 0 && recording == etcd ->
       recorded = recording; recording = 0; tell_clients() }
  // A new leader knows only what etcd has. leadership.pml shows that the old one's writes are over.
  :: d_step { faults > 0 ->
       faults--;
       recorded = etcd; recording = 0; tell_clients();
       first = NOBODY; second = NOBODY;
       reported[0] = 0; reported[1] = 0; reported[2] = 0 }
  od
}

init {
  atomic {
    down[NOBODY] = true;
    first = 0; second = 1;
    run Worker(0); run Worker(1); run Worker(2); run Leader()
  }
}

#define ON_DISK(w, count) ((synced[w] >> ((count) - 1)) & 1)
#define COPIES(count) (ON_DISK(0, count) + ON_DISK(1, count) + ON_DISK(2, count))

ltl survives_a_loss { [] (etcd == 0 || COPIES(etcd) + disks_lost >= 2) }
ltl never_falls { [] !fell }
ltl finishes { <> (faults == 0 && shown == FINAL && COPIES(FINAL) >= 2) }
