#include "worker/trace/tracer.h"

#include <set>

#include "render/path/impossible_ray.h"
#include "render/path/unfit_ray.h"

namespace ferry {

bool blames_a_ray(const std::exception& caught) {
  return dynamic_cast<const ImpossibleRay*>(&caught) != nullptr ||
         explain_caught(caught).starts_with(kInternalError);
}

TraceOutput lose_turn(std::span<const Bundle> bundles, const std::exception& caught) {
  const bool is_unfit = dynamic_cast<const UnfitRay*>(&caught) != nullptr;
  const bool is_bad_input = dynamic_cast<const BadInput*>(&caught) != nullptr;
  TraceOutput output{.error = explain_caught(caught), .error_is_final = is_bad_input && !is_unfit};
  std::set<Ticket> tickets;
  for (const Bundle& bundle : bundles)
    bundle.for_each_share([&](const Ticket& ticket, ByteView) { tickets.insert(ticket); });
  const bool is_impossible = is_unfit || blames_a_ray(caught);
  for (const Ticket& ticket : tickets) {
    if (is_unfit) append(output.runs.records(), bytes_of(output.error));
    output.runs.end_run(ticket.home, ticket, is_impossible ? RunKind::kImpossible : RunKind::kLost);
  }
  return output;
}

}  // namespace ferry
