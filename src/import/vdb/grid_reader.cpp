#include "import/vdb/grid_reader.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/system/installation.h"
#include "base/units.h"

namespace ferry::vdb {
namespace {

// For the library's own data, and the voxels of one block.
constexpr uint64_t kLeastMemory = 96 * kMegabyte;

std::vector<std::string> command_for(std::span<const GridName> fields,
                                     std::span<const GridName> velocity, double seconds,
                                     bool is_zero_empty, uint64_t memory) {
  std::vector<std::string> command{
      own_program().parent_path() / "ferry-vdb", fmt::to_string(max(memory, kLeastMemory)),
      fmt::to_string(seconds), is_zero_empty ? "empty" : "filled", fmt::to_string(fields.size())};
  const auto add = [&](const GridName& name) {
    command.insert(command.end(),
                   {name.path, fmt::to_string(name.offset), name.grid, name.field_class,
                    fmt::format("{}", fmt::join(name.transform, " "))});
  };
  std::ranges::for_each(fields, add);
  std::ranges::for_each(velocity, add);
  return command;
}

std::map<std::string, Stamp> stamps_of(std::span<const GridName> fields,
                                       std::span<const GridName> velocity) {
  std::map<std::string, Stamp> stamps;
  for (const GridName& field : fields) stamps[field.path] = Stamp::of_file(field.path);
  for (const GridName& part : velocity) stamps[part.path] = Stamp::of_file(part.path);
  return stamps;
}

}  // namespace

GridReader::GridReader(std::span<const GridName> fields, std::span<const GridName> velocity,
                       double seconds, bool is_zero_empty, uint64_t memory)
    : stamps_(stamps_of(fields, velocity)),
      child_(command_for(fields, velocity, seconds, is_zero_empty, memory),
             {{STDOUT_FILENO, &pipe_.second.value()}, {STDERR_FILENO, &complaint_}}) {
  pipe_.second.reset();
  for (const GridName& field : fields) {
    if (!files_.ends_with(field.path))
      files_.append(files_.empty() ? "" : " or ").append(field.path);
  }
  if (!read(std::span(&header_, 1))) require_success();
  require_unchanged();
}

template <typename T>
bool GridReader::read(std::span<T> records) {
  const std::span bytes(reinterpret_cast<uint8_t*>(records.data()), records.size_bytes());
  return read_fully(pipe_.first, bytes) == bytes.size();
}

std::optional<Cube> GridReader::next() {
  if (Cube cube{}; read(std::span(&cube, 1))) {
    // A damaged file may have the library overwrite anything.
    if ((cube.points != 1 && cube.points != kCubePoints) || std::ranges::max(header_.channels) > 3)
      throw BadInput("{}: OpenVDB's library made no sense of it, so it may be damaged", files_);
    floats_.resize(cube.points *
                   std::reduce(header_.channels.begin(), header_.channels.end(), size_t{1}));
    if (read(std::span(floats_))) return cube;
  }
  require_success();
  return std::nullopt;
}

void GridReader::require_unchanged() const {
  for (const auto& [path, stamp] : stamps_) {
    if (stamp) stamp.require_unchanged(File::open(path));
  }
}

void GridReader::require_success() {
  const int status = child_.wait();
  require_unchanged();
  if (status == 0) return;
  if (WIFSIGNALED(status)) {
    const int signal = WTERMSIG(status);
    if (signal == SIGSEGV || signal == SIGBUS || signal == SIGABRT || signal == SIGFPE)
      throw BadInput("{}: OpenVDB's library crashed on it, so it may be damaged", files_);
    throw Failure("{}: its reader was ended by signal {}", files_, signal);
  }
  Bytes bytes(min<uint64_t>(complaint_.size(), files_.size() + 400));
  complaint_.read_at(0, bytes);
  std::string text(bytes.begin(), bytes.end());
  // The library may quote a damaged file.
  std::ranges::replace_if(
      text, [](char c) { return c >= 0 && c < ' '; }, ' ');
  if (WEXITSTATUS(status) == kExitForBadInput) throw BadInput("{}", text);
  throw Failure("{}: its reader failed: {}", files_, text);
}

}  // namespace ferry::vdb
