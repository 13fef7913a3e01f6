#include "coordinator/stored/store_probe.h"

namespace ferry {
namespace {

// A probe has the lineage, and then pairs of a nonce and the number of a write, the latest first.
constexpr size_t kProbeField = 17;  // With the space after it.
constexpr size_t kProbeHead = 3 * kProbeField - 1;
constexpr size_t kMostAncestors = 64;

}  // namespace

bool StoreProbe::is_ahead(std::string_view other, std::string_view own) {
  if (other.size() < kProbeHead) return false;
  const size_t found = own.find(other.substr(kProbeField, kProbeField));
  return found == std::string_view::npos || own.substr(found + kProbeField, kProbeField - 1) <
                                                other.substr(2 * kProbeField, kProbeField - 1);
}

void StoreProbe::note_move() {
  is_arriving_ = true;
  context_.history.write({{kKey, "yes"}});
}

// A call that hangs does not hold up the next.
void StoreProbe::start() {
  lifetime_.every(context_.runtime, kUpkeepPeriod, [this] { review(); });
  review();
}

void StoreProbe::review() {
  // If only the workers fail, they are about to be spared, so the leader makes sure.
  const bool is_contested = context_.store.is_failing && context_.store.link().trouble().empty() &&
                            !context_.claim.is_lost();
  const bool is_urgent = is_arriving_ || has_failed_ || is_contested;
  const Instant now = context_.runtime.now();
  const Duration period = context_.store.link().patience(is_urgent ? kCostlyPeriod : kRepairDelay);
  if (last_review_ && now - *last_review_ < period) return;
  last_review_ = now;
  has_failed_ = false;
  context_.claim.confirm([this](bool is_held) {
    if (!is_arriving_) return;
    if (!is_held) return look_at_the_other();
    is_arriving_ = false;
    context_.history.write({{kKey, std::nullopt}});
  });
  if (!is_arriving_ && !context_.claim.is_lost()) read_and_write();
}

// A store whose probe is older than the last that it took has gone back, as in a failover.
void StoreProbe::read_and_write() {
  const Runtime::Task go_on = lifetime_.guard([this, before = writes_] {
    if (writes_ == before) write();
  });
  const auto hear = [this, go_on, next = writes_ + 1, was_taken = last_taken_ != 0,
                     least = head_for(last_taken_)](const ObjectStore::Answer& probe) {
    const std::string_view text = text_of(probe.bytes);
    if (probe.ok() || probe.status == ObjectStore::Status::kMissing) {
      read_before_ = max(read_before_, next);
      const std::string_view head = text.substr(0, kProbeHead);
      const bool is_own = head >= least && head <= head_for(writes_);
      if (!is_own)
        ancestors_ =
            text.substr(min(text.size(), kProbeField - 1), 2 * kProbeField * kMostAncestors);
      if (!is_own && was_taken) {
        ++nonce_;
        context_.store.note_outage();
      }
    }
    go_on();
  };
  context_.store.link().get(context_.store.keys().probe(), std::nullopt, lifetime_.guard(hear));
  context_.runtime.after(kCostlyPeriod, go_on);
}

std::string StoreProbe::head_for(uint64_t write) const {
  return fmt::format("{}{:016x} {:016x}", signature(), nonce_, write);
}

void StoreProbe::write() {
  const auto hear = [this, number = ++writes_](const ObjectStore::Answer& answer) {
    has_failed_ |= !answer.ok();
    if (!answer.ok()) return;
    // It may have hidden an older one that could not be read.
    if (last_taken_ != 0 && read_before_ < number) context_.store.note_outage();
    last_taken_ = max(last_taken_, number);
  };
  const std::string& text = context_.store.probe = head_for(writes_) + ancestors_;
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
