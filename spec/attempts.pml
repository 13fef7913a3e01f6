// A home traces one tile: src/worker/tiles/home.cpp, unit_book.cpp, bundle_tracer.cpp and FilmKeeper::commit.
//
// The tile has one pixel and two samples, each a unit of its own. A unit's path goes to another
// worker, hits something there, and forks a shadow ray. Both rays bring light.

#define FAULTS 3
#include "faults.pml"

#define UNITS 2
#define PATH_CREDIT 3
#define TICKETS 3

// Every ray's light is a digit of its own in base four, so a sum shows how often each was added.
#define PATH_LIGHT(sample) (1 << 4 * (sample))
#define SHADOW_LIGHT(sample) (4 << 4 * (sample))
#define SKY_LIGHT 256
#define EXACT(samples) ((1 << 4 * (samples)) / 3)  // All ones.

mtype = {PATH, SHADOW, RESULT, LOST};

// Kind, ticket, credit, and a ray's sample or a result's light. It is sorted, and so has no order.
chan wire = [2 * TICKETS] of {mtype, byte, byte, short};
bool served = true;  // Some worker serves the region.

typedef Attempt {
  byte ticket;  // Zero if the unit has no attempt.
  byte credit_out;
  short sum
};
Attempt attempt[UNITS];

// The tile's state at each count; zero if there is none.
short state[UNITS + 1];
#define HAS(count) ((count) == 0 || state[count] != 0)
#define HIGHEST (HAS(2) -> 2 : (HAS(1) -> 1 : 0))

inline forget(unit) {
  attempt[unit].ticket = 0;
  attempt[unit].credit_out = 0;
  attempt[unit].sum = 0
}

#define OWN attempt[unit]
#define IS_TRACED (OWN.ticket != 0 && OWN.credit_out == 0)
#define ON_WIRE(ticket) wire ?? [_, eval(ticket), _, _]

// A real ticket is never repeated. One of which no trace is left is as good, and keeps this finite.
#ifdef REUSED_TICKET
#define IS_NEW(t) (attempt[0].ticket != t && attempt[1].ticket != t)
#else
#define IS_NEW(t) (attempt[0].ticket != t && attempt[1].ticket != t && !ON_WIRE(t))
#endif
#define NEW_TICKET (IS_NEW(1) -> 1 : (IS_NEW(2) -> 2 : (IS_NEW(3) -> 3 : 0)))

proctype Home(byte unit) {
  do
  :: d_step { OWN.ticket == 0 && served && HIGHEST <= unit && NEW_TICKET != 0 ->
       OWN.ticket = NEW_TICKET;
       OWN.credit_out = PATH_CREDIT;
       wire !! PATH, OWN.ticket, PATH_CREDIT, unit }
#ifdef DOUBLE_COMMIT
  :: d_step { IS_TRACED && HIGHEST >= unit ->
       state[unit + 1] = state[HIGHEST] + OWN.sum;
       forget(unit) }
#else
  :: d_step { IS_TRACED && HAS(unit) ->
       state[unit + 1] = state[unit] + OWN.sum;
       forget(unit) }
#endif
  :: d_step { OWN.ticket != 0 && HIGHEST > unit -> forget(unit) }
#ifndef NO_DEADLINE
  :: d_step { OWN.credit_out > 0 && !ON_WIRE(OWN.ticket) -> forget(unit) }
#endif
  // A deadline passes too soon, or some worker is called down.
  :: d_step { OWN.credit_out > 0 && faults > 0 -> faults--; forget(unit) }
  od
}

// What is for an attempt that is over finds nothing to add to.
inline come_home(unit) {
  if
  :: OWN.ticket != ticket
  :: OWN.ticket == ticket && kind == RESULT ->
     OWN.credit_out = OWN.credit_out - credit;
     OWN.sum = OWN.sum + load
  :: OWN.ticket == ticket && kind == LOST ->
#ifdef LOST_RAY_COUNTED
     OWN.credit_out = OWN.credit_out - credit
#else
     forget(unit)
#endif
  fi
}

inline trace_ray() {
  if
  :: served && kind == PATH ->
     wire !! SHADOW, ticket, 1, load;
     wire !! RESULT, ticket, credit - 1, PATH_LIGHT(load)
  :: served && kind == SHADOW -> wire !! RESULT, ticket, credit, SHADOW_LIGHT(load)
  :: !served ->
#ifdef SKIPPED_REGION
     wire !! RESULT, ticket, credit, SKY_LIGHT
#else
     wire !! LOST, ticket, credit, 0
#endif
  :: faults > 0 -> faults--; wire !! LOST, ticket, credit, 0  // It is shed.
  fi
}

#define TAKE(which, cargo) \
  wire ?? which, eval(ticket), credit, eval(cargo) -> kind = which; load = cargo
#define TAKE_FOR(sample) \
  :: TAKE(PATH, sample) \
  :: TAKE(SHADOW, sample) \
  :: TAKE(RESULT, PATH_LIGHT(sample)) \
  :: TAKE(RESULT, SHADOW_LIGHT(sample))

// Delivers the messages under one ticket, in any order and after any delay, or loses them.
proctype Network(byte ticket) {
  mtype kind;
  byte credit;
  short load;
  do
  :: atomic {
       if
       TAKE_FOR(0)
       TAKE_FOR(1)
       :: TAKE(RESULT, SKY_LIGHT)
       :: TAKE(LOST, 0)
       fi;
       if
       :: kind == PATH || kind == SHADOW -> trace_ray()
       :: kind == RESULT || kind == LOST -> come_home(0); come_home(1)
       :: faults > 0 -> faults--
       fi;
       kind = 0; credit = 0; load = 0
     }
  od
}

proctype Nemesis() {
  do
  // Every holder of the region is down, which pauses the job, and then one is back.
  :: d_step { faults > 0 && served -> faults--; served = false }
  :: d_step { !served -> served = true }
  // Another home has traced the first unit too, and its state arrives.
  :: d_step { faults > 0 -> faults--; state[1] = EXACT(1) }
  // The home restarts, with its disk or without.
  :: atomic { faults > 0 ->
       faults--;
       forget(0);
       forget(1);
       if
       :: skip
       :: state[1] = 0; state[2] = 0
       fi }
  od
}

init {
  byte i;
  atomic {
    for (i : 1 .. UNITS) { run Home(i - 1) }
    for (i : 1 .. TICKETS) { run Network(i) }
    run Nemesis()
  }
}

#define IS_EXACT(count) (state[count] == 0 || state[count] == EXACT(count))

ltl exactly_once { [] (IS_EXACT(1) && IS_EXACT(2)) }
ltl finishes { <> (faults == 0 && state[UNITS] != 0) }
