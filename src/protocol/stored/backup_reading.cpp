#include "protocol/stored/backup_reading.h"

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

struct BackupReading : std::enable_shared_from_this<BackupReading> {
  BackupReading(Runtime& loop, StoreLink& link, pb::ReadBackup order, Endpoint::Respond answer)
      : runtime(loop), store(link), request(std::move(order)), respond(std::move(answer)) {}

  void read_from(uint64_t offset) {
    const uint64_t left = request.bytes() - sizeof(BlobId) - offset;
    const ObjectStore::Range range{offset,
                                   left == 0 ? sizeof(BlobId) : min(left, StoredBlob::kPartBytes)};
    store.get(request.key(), range,
              std::bind_front(&BackupReading::take, shared_from_this(), offset, left == 0));
  }

  void take(uint64_t offset, bool is_the_hash, ObjectStore::Answer answer) {
    if (!answer.ok()) {
      pb::Response failure = error_response(answer.error);
      failure.set_lacks_backup(answer.status == ObjectStore::Status::kMissing);
      return respond(std::move(failure));
    }
    if (is_the_hash) {
      const bool is_whole = text_of(answer.bytes) == pack_ids({hasher.id()});
      return respond(error_response(is_whole ? "" : "the store returns wrong bytes for it"));
    }
    const auto self = shared_from_this();
    const uint64_t next = min(offset + StoredBlob::kPartBytes, request.bytes() - sizeof(BlobId));
    runtime.run_in(
        Runtime::Pool::kDisk, [self, bytes = std::move(answer.bytes)] { self->hasher.add(bytes); },
        [self, next] { self->read_from(next); });
  }

  Runtime& runtime;
  StoreLink& store;
  const pb::ReadBackup request;
  const Endpoint::Respond respond;
  BlobHasher hasher;
};

}  // namespace

void read_backup(Runtime& runtime, StoreLink& store, const pb::ReadBackup& request,
                 Endpoint::Respond respond) {
  if (!store.is_open() || request.store() != store.location())
    return respond(error_response("this node has yet to hear where the store is"));
  if (request.key() == StoreKeys::around(request.key()).probe()) {
    return store.get(request.key(), std::nullopt, [respond](const ObjectStore::Answer& probe) {
      pb::Response response = error_response(probe.error);
      response.set_data(std::string(text_of(probe.bytes).substr(0, kKilobyte)));
      respond(std::move(response));
    });
  }
  if (!StoreKeys::backup_at(request.key()) || request.bytes() < sizeof(BlobId))
    return respond(error_response("that is not a backup"));
  std::make_shared<BackupReading>(runtime, store, request, std::move(respond))->read_from(0);
}

}  // namespace ferry
