#include "coordinator/recall/inheritance.h"

#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kGenerationsInARecord = 8192;

}  // namespace

Inheritance::Inheritance(LeaderContext& context, const BlobDirectory& directory,
                         SceneLibrary& library, const Election::Entries& entries)
    : context_(context),
      directory_(directory),
      library_(library),
      is_settled_(!entries.contains(StoreClaim::kInheritingKey)) {
  for (; entries.contains(kPrefix + std::to_string(records_)); ++records_) {
    ByteReader reader(bytes_of(entries.at(kPrefix + std::to_string(records_))));
    while (reader.rest().size() >= sizeof(uint64_t))
      context.store.disowned.insert(reader.get<uint64_t>());
  }
  if (!is_settled_ || records_ > 0) scanned_to_.emplace();
}

bool Inheritance::knows_what_is_needed() const {
  return !context_.holds.is_changing() &&
         std::ranges::all_of(library_.scenes(), [&](const auto& entry) {
           const BlobId index = blob_id(entry.second.record().index());
           return entry.second.knows_its_blobs() || entry.second.is_held_by_filter() ||
                  (!context_.store.has(index) && directory_.holders(index).empty());
         });
}

void Inheritance::review() {
  const StoreCatalog& store = context_.store;
  if (!scanned_to_ || !store.is_listed() || !knows_what_is_needed()) return;
  auto next = store.entries().upper_bound(*scanned_to_);
  for (size_t left = kMaxIdsPerCall; next != store.entries().end(); ++next, ++context_.blob_steps) {
    if (left-- == 0) return;
    const auto& [id, entry] = *next;
    scanned_to_ = id;
    if (entry.is_an_image()) continue;
    if (is_settled_ ? store.disowned.contains(entry.generation) : !context_.holds.is_needed(id))
      found_.push_back(entry.generation);
  }
  scanned_to_.reset();
  if (!is_settled_) {
    record();
  } else if (found_.empty()) {
    while (records_ > 0)
      context_.history.write({{kPrefix + std::to_string(--records_), std::nullopt}});
  }
  found_ = {};
}

// Writes commit in order, so no order is acknowledged before these.
void Inheritance::record() {
  context_.store.disowned.insert(found_.begin(), found_.end());
  for (std::span<const uint64_t> rest(found_); !rest.empty();) {
    const auto some = rest.first(min(rest.size(), kGenerationsInARecord));
    context_.history.write(
        {{kPrefix + std::to_string(records_++), std::string(text_of(bytes_of(some)))}});
    rest = rest.subspan(some.size());
  }
  context_.history.write({{StoreClaim::kInheritingKey, std::nullopt}});
  is_settled_ = true;
}

}  // namespace ferry
