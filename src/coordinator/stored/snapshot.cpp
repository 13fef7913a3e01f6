#include "coordinator/stored/snapshot.h"

#include "coordinator/common/farm_state.h"
#include "protocol/backup.pb.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

Bytes encode_snapshot(const Election::Entries& records) {
  pb::Snapshot snapshot;
  snapshot.mutable_records()->insert(records.begin(), records.end());
  Bytes bytes(snapshot.ByteSizeLong());
  snapshot.SerializeWithCachedSizesToArray(bytes.data());
  append(bytes, bytes_of(pack_ids({BlobId::of(bytes)})));
  return bytes;
}

Election::Entries decode_snapshot(ByteView bytes) {
  const ByteView body = bytes.first(bytes.size() - min(bytes.size(), sizeof(BlobId)));
  pb::Snapshot snapshot;
  if (text_of(bytes.subspan(body.size())) != pack_ids({BlobId::of(body)}) ||
      !snapshot.ParseFromArray(body.data(), static_cast<int>(body.size())))
    throw BadInput("the backup is damaged");
  Election::Entries records(snapshot.records().begin(), snapshot.records().end());
  refuse_a_later_farm(records, "the farm that made the backup");
  return records;
}

}  // namespace ferry
