// A keeper has one unit traced in pieces: src/worker/tiles/tile_scheduler.cpp and work_stealer.cpp.
//
// attempts.pml shows that a home's sums for a piece are right. The unit has two rows, each a digit
// in base four. A keeper cuts it into both rows, or leaves it whole, as its memory allows.

#define FAULTS 4
#include "faults.pml"

#define HOMES 2
#define TOP 1
#define BOTTOM 4
#define WHOLE (TOP + BOTTOM)
#define SLOT(piece) ((piece) == BOTTOM -> 1 : 0)
#define PIECE(slot) (whole -> WHOLE : ((slot) == 0 -> TOP : BOTTOM))

bool whole;
bool given[2];
bool done[2];
byte sum;
byte committed;

// What each home has stolen, is tracing, or has sent back and is still on its way.
byte held[HOMES];

#define IS_OUT(slot) (held[0] == PIECE(slot) || held[1] == PIECE(slot))
#ifdef NO_SPECULATION
#define IS_OVERDUE(slot) false
#else
#define IS_OVERDUE(slot) !IS_OUT(slot)
#endif

#ifdef ANY_CUT
#define FITS(piece) true
#else
#define FITS(piece) ((piece) == PIECE(SLOT(piece)))
#endif
#ifdef ADDED_TWICE
#define WANTS(piece) (FITS(piece) && committed == 0)
#else
#define WANTS(piece) (FITS(piece) && !done[SLOT(piece)])
#endif

#define STEAL(slot) \
  :: d_step { held[h] == 0 && !done[slot] && (!given[slot] || IS_OVERDUE(slot)) -> \
       given[slot] = true; held[h] = PIECE(slot) } \
  :: d_step { held[h] == 0 && !done[slot] && given[slot] && faults > 0 -> \
       faults--; held[h] = PIECE(slot) }

proctype Home(byte h) {
  do
  // A piece is given out again when it has been lost or, as a fault, when it is only late.
  STEAL(0)
  STEAL(1)
  :: d_step { held[h] != 0 ->
       if
       :: WANTS(held[h]) -> sum = sum + held[h]; done[SLOT(held[h])] = true
       :: else
       fi;
       held[h] = 0 }
  :: d_step { held[h] != 0 && faults > 0 -> faults--; held[h] = 0 }
  od
}

inline open_unit() {
  if
  :: whole = true
  :: whole = false
  fi;
  given[0] = false; given[1] = whole;
  done[0] = false; done[1] = whole;
  sum = 0
}

proctype Keeper() {
  do
  :: d_step { committed == 0 && done[0] && done[1] -> committed = sum }
  // It restarts, or the tile leaves it and comes back. Its old pieces are still out.
  :: atomic { committed == 0 && faults > 0 -> faults--; open_unit() }
  od
}

init {
  atomic {
    open_unit();
    run Home(0); run Home(1); run Keeper()
  }
}

ltl exactly_once { [] (committed == 0 || committed == WHOLE) }
ltl finishes { <> (faults == 0 && committed != 0) }
