#pragma once

#include <memory>

#include "net/transport.h"
#include "protocol/terms.h"

namespace ferry {

struct LoadedJob;
class Tracer;
using TracerFactory = std::function<std::shared_ptr<Tracer>(const LoadedJob&, uint16_t worker)>;

struct WorkerOptions {
  std::string name;    // Unique in the farm, and the same after a restart.
  std::string domain;  // Workers with the same label may fail together.
  std::vector<Address> coordinators;
  uint64_t memory = 0;   // At least MemoryBudget::kLeastCap.
  uint32_t threads = 1;  // Those of the runtime's compute pool.
  uint64_t kernel = 0;   // kernel_probe()
  // It may not join this farm, for the reason given.
  std::function<void(const std::string&)> on_refused;
  uint64_t tls_bytes = 0;  // The part of `memory` that the transport needs for TLS.
  // The width of the relay grid. With this, a worker has 39 links among 400, and 64 among 1,000.
  uint32_t grid_columns = kRelayGridColumns;
  TracerFactory make_tracer;  // If set, it is used in place of BundleTracer.
};

}  // namespace ferry
