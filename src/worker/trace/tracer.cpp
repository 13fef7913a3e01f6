#include "worker/trace/tracer.h"

#include <set>

#include "render/impossible_ray.h"

namespace ferry {

TraceOutput lose_turn(std::span<const Bundle> bundles, const Error& error) {
  TraceOutput output{.error = error.what(),
                     .error_is_final = error.exit_code() == BadInput::kExitCode};
  std::set<Ticket> tickets;
  for (const Bundle& bundle : bundles)
    bundle.for_each_share([&](const Ticket& ticket, ByteView) { tickets.insert(ticket); });
  const bool is_impossible = dynamic_cast<const ImpossibleRay*>(&error) != nullptr;
  for (const Ticket& ticket : tickets)
    output.runs.end_run(ticket.home, ticket, is_impossible ? RunKind::kImpossible : RunKind::kLost);
  return output;
}

}  // namespace ferry
