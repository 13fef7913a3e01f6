#include "import/usd/memo_exchange.h"

#include "base/units.h"
#include "import/usd/questions.h"
#include "import/usd/translator_process.h"

namespace ferry::usd {
namespace {

constexpr size_t kMemosAtOnce = 256;  // As in translator/sharing/scribe.py.

}  // namespace

BlobId id_in(const Json& field) {
  const std::optional<BlobId> id = BlobId::parse(field.text());
  if (!id) field.fail("is no digest");
  return *id;
}

MemoExchange::MemoExchange(Readers& cache, const std::filesystem::path& scratch,
                           nlohmann::json request, std::string file, uint64_t limit)
    : cache_(cache),
      folder_(scratch / "stage"),
      request_(std::move(request)),
      file_(std::move(file)),
      limit_(limit) {
  needing_room([&] { std::filesystem::create_directory(folder_.path()); });
  request_["scratch"] = folder_.path().string();
}

void MemoExchange::needing_room(const std::function<void()>& write) const try {
  write();
} catch (const Failure& error) {
  run_out_of_room(error.what());
} catch (const std::filesystem::filesystem_error& error) {
  run_out_of_room(error.code().message());
}

File MemoExchange::replace_file(std::string_view name) const {
  std::optional<File> file;
  needing_room([&] {
    std::filesystem::remove(folder_.path() / name);
    file = File::create(folder_.path() / name);
  });
  return std::move(file.value());
}

void MemoExchange::run_out_of_room(std::string_view why) const {
  throw NoScratchRoom("{}: its geometry cannot wait in {}: {}", file_,
                      folder_.path().parent_path().string(), why);
}

bool MemoExchange::take(const Record& record) {
  const Json fields = record.fields();
  if (record.kind() == "spooled") {
    const uint64_t process = fields["process"].integer();
    if (!spools_.contains(process))
      spools_.emplace(process, File::open(folder_.path() / std::to_string(process)));
    places_[id_in(fields["digest"])] = {&spools_.at(process), fields["offset"].integer()};
  } else if (record.kind() == "memo") {
    const Bytes value = record.array<uint8_t>(fields["value"]);
    memos_.push_back({id_in(fields["slot"]), value.size()});
    needing_room([&] { values_of_memos_.add(value); });
  } else if (record.kind() == "no_room") {
    run_out_of_room(fields["text"].text());
  } else {
    return false;
  }
  return true;
}

// The values are too long for the pipe of answers, so they go to a file, each after its size.
std::string MemoExchange::answer(const Json& question) {
  if (!question["slots"]) return answer_to(question);
  std::vector<BlobId> slots;
  for (const Json& slot : question["slots"].elements()) slots.push_back(id_in(slot));
  File values = replace_file("memos");
  for (size_t first = 0; first < slots.size(); first += kMemosAtOnce) {
    const size_t count = min(kMemosAtOnce, slots.size() - first);
    for (const Bytes& value : cache_.look_up(std::span(slots).subspan(first, count))) {
      needing_room([&] {
        values.append(bytes_of(std::vector<uint64_t>{value.size()}));
        values.append(value);
      });
    }
  }
  return "null\n";
}

void MemoExchange::store_memos() {
  if (is_in_doubt_) return;
  std::vector<Readers::Entry> entries;
  uint64_t offset = 0;
  uint64_t stored = 0;
  for (const auto& [slot, size] : std::exchange(memos_, {})) {
    entries.push_back({slot, values_of_memos_.read<uint8_t>(offset, size)});
    offset += size;
    if (offset - stored < limit_ / 2) continue;
    cache_.store(std::exchange(entries, {}));
    stored = offset;
  }
  cache_.store(entries);
}

void MemoExchange::announce(std::span<const BlobId> digests) {
  const std::lock_guard lock(mutex_);
  for (const BlobId& digest : digests) {
    if (!places_.contains(digest)) wanted_ += digest.hex() + '\n';
  }
}

void MemoExchange::fetch_announced() {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  if (wanted_.empty()) return;
  try {
    fetch();
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    throw;
  }
}

void MemoExchange::fetch() {
  File wanted = replace_file("wanted");
  needing_room([&] { wanted.append(bytes_of(std::exchange(wanted_, {}))); });
  request_["fetches"] = true;
  TranslatorProcess translator(request_, file_);
  const auto read_bytes = [&](std::span<uint8_t> into) { return translator.read(into); };
  while (const std::optional<Record> record = Record::read(read_bytes, limit_, file_)) {
    if (record->kind() == "shot") return;
    if (record->kind() == "error")
      throw BadInput("{}: {}", record->place(), record->fields()["text"].text());
    if (record->kind() == "question") translator.reply(answer(record->fields()));
    take(*record);
  }
  translator.explain_early_end();
}

Record MemoExchange::read(const BlobId& digest) {
  std::unique_lock lock(mutex_);
  const auto found = places_.find(digest);
  if (found == places_.end()) throw BadInput("{}: changed while it was being read", file_);
  Place place = found->second;
  lock.unlock();
  const auto read_bytes = [&place](std::span<uint8_t> into) {
    place.spool->read_at(place.offset, into);
    place.offset += into.size();
    return into.size();
  };
  return Record::read(read_bytes, limit_, file_).value();
}

}  // namespace ferry::usd
