#pragma once
#include <cstdlib>
#include <cstdint>
#include <map>
#include <string>
#include <vector>
inline int knob_generation = 1;
#define KNOB(name, usual) ([] { static int generation = 0; static double value = 0; if (generation != knob_generation) { generation = knob_generation; const char* const text = std::getenv("X_" #name); value = text ? atof(text) : (usual); } return value; }())
struct XStats {
  double rendered = 0, rays = 0, taken = 0, turns = 0, hops = 0, returned = 0, deferred = 0, batches = 0, empty = 0, batch_bytes = 0, others = 0, other_bytes = 0, wait_bytes = 0, flushed_bytes = 0, port_wait = 0, port_passes = 0, port_work = 0, started = 0, bought = 0, parked=0, rtt=0;
};
inline XStats xs;
inline std::map<const void*, double> x_port_work, x_worker_work;
