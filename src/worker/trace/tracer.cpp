#include "worker/trace/tracer.h"

#include <set>

#include "render/path/impossible_ray.h"
#include "render/path/unfit_ray.h"

namespace ferry {

TraceOutput lose_turn(std::span<const Bundle> bundles, const Error& error) {
  const bool is_unfit = dynamic_cast<const UnfitRay*>(&error) != nullptr;
  TraceOutput output{.error = error.what(),
                     .error_is_final = error.exit_code() == BadInput::kExitCode && !is_unfit};
  std::set<Ticket> tickets;
  for (const Bundle& bundle : bundles)
    bundle.for_each_share([&](const Ticket& ticket, ByteView) { tickets.insert(ticket); });
  const bool is_impossible = is_unfit || dynamic_cast<const ImpossibleRay*>(&error) != nullptr;
  for (const Ticket& ticket : tickets) {
    if (is_unfit) append(output.runs.records(), bytes_of(output.error));
    output.runs.end_run(ticket.home, ticket, is_impossible ? RunKind::kImpossible : RunKind::kLost);
  }
  return output;
}

}  // namespace ferry
