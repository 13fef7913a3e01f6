// Every fault spends one of a small budget, and faults may stop at any moment. No step of a model
// idles, so `finishes` needs no fairness: whatever the order of the steps, the work gets done.

byte faults = FAULTS;

active proctype Calm() {
  do
  :: d_step { faults > 0 -> faults = 0 }
  od
}

#define MAX(a, b) ((a) > (b) -> (a) : (b))
