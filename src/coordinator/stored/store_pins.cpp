#include "coordinator/stored/store_pins.h"

#include "coordinator/stored/tombstones.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

bool StorePins::has(const BlobId& id) const { return std::ranges::binary_search(*ids_, id); }

void StorePins::list(const std::string& after, std::set<std::string> keys, const Done& done) {
  const auto take = [=, this](const ObjectStore::Answer& page) mutable {
    if (!page.ok()) return done(false);
    for (const ObjectStore::Entry& entry : page.entries) keys.insert(entry.key);
    if (page.has_more) return list(keys.empty() ? after : *keys.rbegin(), keys, done);
    check_backups(keys, done);
  };
  context_.store.link().list(context_.store.keys().pins(), after, lifetime_.guard(take));
}

void StorePins::check_backups(const std::set<std::string>& keys, const Done& done) {
  const auto take = [this, keys = keys, done](const ObjectStore::Answer& page) mutable {
    if (!page.ok()) return done(false);
    for (const ObjectStore::Entry& entry : page.entries) {
      const std::optional<StoreKeys::Backup> backup = StoreKeys::backup_at(entry.key);
      if (!backup || backup->farm != context_.farm.id() ||
          std::ranges::any_of(keys, std::bind_front(&StoreKeys::Backup::owns, *backup)))
        continue;
      context_.runtime.warn(
          "nothing is deleted from the store until backup {} is removed, since its pin is lost",
          backup->name);
      return done(false);
    }
    if (!std::ranges::includes(keys, keys_)) {
      keys_.clear();
      ids_ = std::make_shared<std::vector<BlobId>>();
    }
    std::erase_if(keys, [&](const std::string& key) { return keys_.contains(key); });
    fetch(std::move(keys), done);
  };
  list_backups(context_.store.link(), lifetime_.guard(take));
}

void StorePins::fetch(std::set<std::string> keys, const Done& done) {
  if (keys.empty()) return done(true);
  const std::string key = keys.extract(keys.begin()).value();
  const auto go_on = [=, this](const Result<std::shared_ptr<std::vector<BlobId>>>& all) {
    if (!all.value) {
      context_.runtime.warn(
          "nothing is deleted from the store while it has {}, which is not a sound pin", key);
      return done(false);
    }
    ids_ = *all.value;
    keys_.insert(key);
    fetch(keys, done);
  };
  const auto take = [=, this](ObjectStore::Answer pin) {
    if (!pin.ok()) return done(false);
    const auto merge = [key, bytes = std::move(pin.bytes), before = ids_] {
      if (!key.ends_with(BlobId::of(bytes).hex())) throw BadInput("it is open, or damaged");
      std::vector<BlobId> ids = unpack_ids(std::string(text_of(bytes)));
      std::ranges::sort(ids);
      auto all = std::make_shared<std::vector<BlobId>>();
      std::ranges::set_union(*before, ids, std::back_inserter(*all));
      return all;
    };
    context_.runtime.offload(Runtime::Pool::kCompute, merge, lifetime_.guard(go_on));
  };
  context_.store.link().get(key, std::nullopt, lifetime_.guard(take));
}

}  // namespace ferry
