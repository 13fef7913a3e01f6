#include "coordinator/stored/store_probe.h"

namespace ferry {

void StoreProbe::note_move() {
  is_arriving_ = true;
  context_.election.write({{kKey, "yes"}}, [] {});
}

// A call that hangs does not hold up the next.
void StoreProbe::start() {
  lifetime_.every(context_.runtime, kUpkeepPeriod, [this] { review(); });
  review();
}

void StoreProbe::review() {
  if (context_.runtime.now() < next_review_) return;
  next_review_ = context_.runtime.now() + (is_arriving_ ? kCostlyPeriod : kRepairDelay);
  context_.claim.confirm([this](bool is_held) {
    if (!is_arriving_) return;
    if (!is_held) return look_at_the_other();
    is_arriving_ = false;
    context_.election.write({{kKey, std::nullopt}}, [] {});
  });
  if (!is_arriving_ && !context_.claim.is_lost()) write();
}

void StoreProbe::write() {
  const auto hear = [this](const ObjectStore::Answer& answer) {
    if (!answer.ok()) next_review_ = std::min(next_review_, context_.runtime.now() + kCostlyPeriod);
  };
  const std::string text = signature() + std::to_string(context_.runtime.random());
  context_.store.link().put(context_.store.keys().probe(),
                            std::make_shared<const Bytes>(text.begin(), text.end()),
                            lifetime_.guard(hear));
}

void StoreProbe::look_at_the_other() {
  const auto hear = [this](const ObjectStore::Answer& probe) {
    if (!context_.claim.is_lost() || !text_of(probe.bytes).starts_with(signature()))
      return own_since_.reset();
    if (!own_since_) own_since_ = context_.runtime.now();
    if (context_.runtime.now() - *own_since_ < kTimeToWatch) return;
    own_since_.reset();
    context_.runtime.warn("it withdraws {}, since the store was copied here after that restore",
                          context_.claim.rival());
    context_.store.link().put(StoreKeys::withdrawal_of(context_.claim.rival()),
                              std::make_shared<const Bytes>(), [](const auto&) {});
  };
  context_.store.link().get(context_.store.keys().probe(), std::nullopt, lifetime_.guard(hear));
}

}  // namespace ferry
