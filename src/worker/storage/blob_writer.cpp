#include "worker/storage/blob_writer.h"

#include "protocol/stored/store_window.h"

namespace ferry {
namespace {

// In whole quarters, since even the smallest call costs a server something.
float lanes_for(const StoredBlob& blob) {
  const uint64_t quarters = divide_up(blob.bytes_of_part(0), StoredBlob::kPartBytes / 4);
  return static_cast<float>(max<uint64_t>(quarters, 1)) / 4;
}

}  // namespace

void BlobWriter::serve(const pb::StoreOrders& request, const Endpoint::Respond& respond) {
  if (request.store() != store_.location())
    return respond(error_response("this worker has yet to hear where the store is"));
  decltype(ordered_) ordered;
  for (const pb::StoreOrder& order : request.orders()) {
    const std::pair name(blob_id(order.blob()), order.generation());
    if (const auto known = ordered_.find(name); known != ordered_.end()) {
      ordered.insert(*known);
      continue;
    }
    const uint64_t bytes = context_.blobs.find_size(name.first).value_or(0);
    waiting_.push_back(ordered[name] =
                           std::make_shared<Upload>(Upload{{name.first, name.second, bytes}}));
  }
  ordered_ = std::move(ordered);
  lanes_ = request.lanes();
  respond_ = respond;
  deadline_.ring_by(context_.runtime.now() + 1s);
  start_waiting();
  answer_if_half_done();
}

void BlobWriter::start_waiting() {
  std::erase_if(waiting_, [](const std::weak_ptr<Upload>& upload) { return upload.expired(); });
  for (; !waiting_.empty() && under_way_ < kMostUploadsOfAWorker; waiting_.pop_front()) {
    const Shared upload = waiting_.front().lock();
    const uint64_t bytes = upload->blob.bytes_of_part(0);
    if (under_way_ > 0 && bytes_in_hand_ + bytes > context_.budget.sending) return;
    const float in_use = pace_.in_use() + lanes_for(upload->blob);
    if (in_use > static_cast<float>(lanes_)) return;
    pace_.set_in_use(in_use);
    ++under_way_;
    bytes_in_hand_ += bytes;
    read_part(upload);
  }
}

void BlobWriter::read_part(const Shared& upload) {
  const auto read = [&blobs = context_.blobs, &upload = *upload] {
    const StoredBlob& blob = upload.blob;
    Bytes bytes(blob.bytes_of_part(upload.part));
    blobs.read_part(blob.id, upload.part * StoredBlob::kPartBytes, bytes);
    upload.hasher.add(bytes);
    if (upload.part + 1 == blob.parts() && upload.hasher.id() != blob.id)
      blobs.reject_copy(blob.id);
    return std::make_shared<const Bytes>(std::move(bytes));
  };
  context_.runtime.offload(Runtime::Pool::kDisk, read,
                           [this, upload](const Result<std::shared_ptr<const Bytes>>& part) {
                             if (!part.value) return finish(upload, part.error);
                             put_part(upload, *part.value);
                           });
}

// A put that has failed may still take effect. So the last part is put only once, or a blob that
// has been collected could come back whole while a deletion of it is still on its way.
//
// A put counts as late as soon as it is. After a failure, no upload starts until the leader knows.
void BlobWriter::put_part(const Shared& upload, const std::shared_ptr<const Bytes>& bytes) {
  if (!ordered_.contains({upload->blob.id, upload->blob.generation}))
    return finish(upload, "it is no longer wanted");
  const auto uncounted = std::make_shared<float>(lanes_for(upload->blob));
  const auto count_as_late = [this, uncounted] {
    pace_.set_late(pace_.late() + std::exchange(*uncounted, 0.0f));
  };
  context_.runtime.after(store_.prompt_time(), count_as_late);
  const bool is_last = upload->part + 1 == upload->blob.parts();
  const auto go_on = [=, this](const ObjectStore::Answer& answer) {
    if (answer.ok() && !answer.was_repeated) {
      pace_.set_prompt(pace_.prompt() + std::exchange(*uncounted, 0.0f));
    } else {
      count_as_late();
      lanes_ = 0;
    }
    if (answer.ok() && upload->part > 0 && answer.volume != upload->volume)
      return finish(upload, "the store was mounted again meanwhile");
    upload->volume = answer.volume;
    if (is_last || !answer.ok()) return finish(upload, answer.error);
    ++upload->part;
    read_part(upload);
  };
  const std::string key = StoreKeys(context_.cluster.farm).of(upload->blob, upload->part);
  if (is_last) return store_.put_once(key, bytes, go_on);
  store_.put(key, bytes, go_on);
}

void BlobWriter::finish(const Shared& upload, const std::string& error) {
  upload->outcome = error;
  pace_.set_in_use(pace_.in_use() - lanes_for(upload->blob));
  --under_way_;
  bytes_in_hand_ -= upload->blob.bytes_of_part(0);
  start_waiting();
  answer_if_half_done();
}

// The leader then sends more, while the other half keeps the link busy.
void BlobWriter::answer_if_half_done() {
  const auto has_ended = [](const auto& entry) { return entry.second->outcome.has_value(); };
  if (under_way_ == 0 || 2 * std::ranges::count_if(ordered_, has_ended) >= std::ssize(ordered_))
    answer();
}

void BlobWriter::answer() {
  if (!respond_) return;
  pb::Response response;
  for (const auto& [name, upload] : ordered_) {
    if (!upload->outcome) continue;
    pb::StoreOrder& order = *response.add_stored();
    *order.mutable_blob() = blob_ref(upload->blob.id, upload->blob.bytes);
    order.set_generation(upload->blob.generation);
    order.set_error(*upload->outcome);
    order.set_volume(upload->volume);
  }
  *response.mutable_store_pace() = pace_;
  pace_.clear_prompt();
  pace_.clear_late();
  deadline_.unset();
  std::exchange(respond_, nullptr)(std::move(response));
}

}  // namespace ferry
