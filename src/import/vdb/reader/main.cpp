// ferry-vdb: see ../wire.h. It is a program of its own, so that no worker loads OpenVDB, and a file
// that crashes the library ends only this.
#include <sys/mman.h>
#include <sys/resource.h>
#include <tbb/task_arena.h>
#include <unistd.h>

#include <bitset>
#include <iostream>
#include <map>
#include <span>

#include "import/vdb/reader/joined_field.h"
#include "import/vdb/reader/stray_speeds.h"

namespace ferry::vdb {
namespace {

// The library logs to the standard output. So the pipe is moved from there, at the first call.
std::FILE* pipe_to_ferry() {
  static std::FILE* const pipe = [] {
    std::FILE* const moved = fdopen(dup(STDOUT_FILENO), "w");
    if (moved == nullptr || std::freopen("/dev/null", "w", stdout) == nullptr) std::_Exit(1);
    return moved;
  }();
  return pipe;
}

template <typename T>
void write(std::span<const T> records) {
  if (std::fwrite(records.data(), sizeof(T), records.size(), pipe_to_ferry()) != records.size())
    std::_Exit(1);
}

// The library maps its files, and does not say where.
void drop_pages_of_files() {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    void* first = nullptr;
    void* end = nullptr;
    if (line.find(" r--s ") != std::string::npos &&
        std::sscanf(line.c_str(), "%p-%p", &first, &end) == 2)
      madvise(first, static_cast<char*>(end) - static_cast<char*>(first), MADV_DONTNEED);
  }
}

// Goes through the fields a block at a time, and keeps only that block's voxels in memory.
class Cutter {
 public:
  Cutter(std::vector<std::unique_ptr<Field>> fields, std::unique_ptr<Field> velocity,
         const openvdb::Mat3d& turn, double seconds, bool is_zero_empty)
      : fields_(std::move(fields)),
        velocity_(std::move(velocity)),
        turn_(turn),
        seconds_(seconds),
        is_zero_empty_(is_zero_empty),
        lattice_(fields_.at(0)->transform()) {
    for (const auto& field : fields_) is_aligned_.push_back(field->transform() == lattice_);
  }

  void run() {
    const Header header = describe();
    write(std::span(&header, 1));
    std::fflush(pipe_to_ferry());
    if (header.top_speed * seconds_ != 0) {
      WithoutStrays& tame = tame_velocity_.emplace(*velocity_, speedometer(), header.top_speed);
      flow_.emplace(tame, lattice_, turn_, seconds_).for_each_cube_reached([&](Coord cube) {
        mark({cube, cube});
      });
    }
    for (size_t i = 0; i < fields_.size(); ++i)
      fields_[i]->cover([&](const openvdb::CoordBBox& box) { mark(cells_near(i, box)); });
    for (const auto& [lower, cubes] : blocks_) {
      cut(lower, kBlockCells, cubes);
      for (const auto& field : fields_) field->forget();
      if (velocity_) velocity_->forget();
      drop_pages_of_files();
    }
  }

 private:
  static constexpr int kBlockCells = 128;
  using CubeSet = std::bitset<4096>;

  static size_t place_in_block(Coord cube) {
    return (cube.x() >> 3 & 15) << 8 | (cube.y() >> 3 & 15) << 4 | (cube.z() >> 3 & 15);
  }
  static Coord corner_of(Coord lower, int size, int corner) {
    return lower.offsetBy((corner >> 2) * size, (corner >> 1 & 1) * size, (corner & 1) * size);
  }

  Speedometer speedometer() const { return {lattice_, turn_}; }

  Header describe() const {
    Header header{};
    const openvdb::Mat4d matrix = lattice_.baseMap()->getAffineMap()->getMat4();
    for (int i = 0; i < 12; ++i) header.to_world[i] = matrix(i / 3, i % 3);
    for (size_t i = 0; i < fields_.size(); ++i) header.channels.at(i) = fields_[i]->channels();
    if (!velocity_) return header;
    if (velocity_->channels() != 3) throw Refusal("its grid of velocities does not hold vectors");
    header.top_speed = top_speed_within(fields_, is_zero_empty_, *velocity_, speedometer());
    return header;
  }

  // The cells of the lattice that some voxels of a field can reach.
  openvdb::CoordBBox cells_near(size_t field, const openvdb::CoordBBox& voxels) const {
    openvdb::BBoxd box(voxels.min().asVec3d() - 1.0, voxels.max().asVec3d() + 1.0);
    if (!is_aligned_[field])
      box = lattice_.worldToIndex(fields_[field]->transform().indexToWorld(box));
    return cells_of(box);
  }

  void mark(const openvdb::CoordBBox& cells) {
    for_each_cube(cells, kBlockCells, [&](Coord lower) {
      CubeSet& cubes = blocks_[lower];
      openvdb::CoordBBox part = openvdb::CoordBBox::createCube(lower, kBlockCells);
      if (cells.isInside(part)) {
        cubes.set();
      } else {
        part.intersect(cells);
        for_each_cube(part, kCubeCells, [&](Coord cube) { cubes.set(place_in_block(cube)); });
      }
    });
  }

  bool is_uniform(Coord lower, int size) const {
    if (flow_) return false;
    for (size_t i = 0; i < fields_.size(); ++i) {
      Field& field = *fields_[i];
      for (int corner = 0; corner < 8; ++corner) {
        const Coord place = corner_of(lower, size, corner);
        if (!is_aligned_[i] || field.tile_size(place) < size || field.at(place) != field.at(lower))
          return false;
      }
    }
    return true;
  }

  void cut(Coord lower, int size, const CubeSet& cubes) {
    if (size == kCubeCells && !cubes[place_in_block(lower)]) return;
    if (is_uniform(lower, size)) return write_cube(lower, size, 1);
    if (size == kCubeCells) return write_cube(lower, size, kCubePoints);
    for (int corner = 0; corner < 8; ++corner)
      cut(corner_of(lower, size / 2, corner), size / 2, cubes);
  }

  void write_cube(Coord lower, int size, uint32_t points) {
    floats_.clear();
    std::array<float, kCubePoints> presence{};
    std::array<Coord, kCubePoints> places;
    std::array<openvdb::Vec3d, kCubePoints> sources;
    for (int point = 0; point < static_cast<int>(points); ++point) {
      places[point] = lower.offsetBy(point / 81, point / 9 % 9, point % 9);
      sources[point] = flow_ ? flow_->source_of(places[point]) : places[point].asVec3d();
    }
    for (size_t i = 0; i < fields_.size(); ++i) {
      Field& field = *fields_[i];
      const bool is_direct = is_aligned_[i] && !flow_;
      const size_t first = floats_.size();
      const size_t channels = field.channels();
      floats_.resize(first + channels * points);
      for (size_t point = 0; point < points; ++point) {
        const Voxel voxel = is_direct ? field.at(places[point])
                                      : field.between(field.transform().worldToIndex(
                                            lattice_.indexToWorld(sources[point])));
        for (size_t channel = 0; channel < channels; ++channel)
          floats_[first + channel * points + point] = voxel.asPointer()[channel];
        presence[point] = std::max(presence[point], voxel[3]);
      }
    }
    if (*std::max_element(presence.begin(), presence.begin() + points) == 0) return;
    floats_.insert(floats_.end(), presence.begin(), presence.begin() + points);
    const Cube cube{{lower.x(), lower.y(), lower.z()}, size, points};
    write(std::span(&cube, 1));
    write<float>(floats_);
  }

  const std::vector<std::unique_ptr<Field>> fields_;
  const std::unique_ptr<Field> velocity_;
  const openvdb::Mat3d turn_;  // Takes the velocities out of the space of their own prim.
  const double seconds_;
  const bool is_zero_empty_;
  const openvdb::math::Transform& lattice_;
  std::vector<bool> is_aligned_;  // Whether each field's voxels are the lattice's.
  // These two are there if anything moves.
  std::optional<WithoutStrays> tame_velocity_;
  std::optional<Flow> flow_;
  std::map<Coord, CubeSet> blocks_;
  std::vector<float> floats_;
};

// `culprit` is kept at the name of what is being read.
void run(std::span<char*> arguments, std::string& culprit) {
  const rlim_t memory = std::stoull(arguments[0]);
  const rlimit limit{memory, memory};
  setrlimit(RLIMIT_DATA, &limit);
  openvdb::initialize();
  if (!HalfGrid::isRegistered()) HalfGrid::registerGrid();
  const size_t field_count = std::stoul(arguments[3]);
  std::vector<std::unique_ptr<Field>> fields;
  std::vector<std::unique_ptr<Field>> speeds;
  openvdb::Mat3d turn = openvdb::Mat3d::identity();
  openvdb::math::Transform::Ptr lattice;  // That of the first grid that there is.
  std::string files;
  for (auto grid = arguments.subspan(4); !grid.empty(); grid = grid.subspan(5)) {
    culprit = grid[0];
    auto& list = fields.size() < field_count ? fields : speeds;
    const openvdb::GridBase::Ptr read = read_grid(grid[0], std::stoll(grid[1]), grid[2]);
    if (read) apply_prim(grid[3], grid[4], *read);
    if (read && !lattice) lattice = read->transformPtr();
    list.push_back(read ? Field::of(read) : nullptr);
    if (speeds.size() == 1) turn = matrix_of(grid[4]).getMat3();
    if (!files.ends_with(culprit)) files.append(files.empty() ? "" : " or ").append(culprit);
  }
  culprit = files;
  for (auto* list : {&fields, &speeds}) {
    for (std::unique_ptr<Field>& field : *list) {
      if (field) continue;
      const auto empty = openvdb::FloatGrid::create();
      if (lattice) empty->setTransform(lattice);
      if (list == &fields || speeds.size() > 1) field = Field::of(empty);
    }
  }
  std::unique_ptr<Field> velocity = speeds.size() == 1 ? std::move(speeds[0]) : nullptr;
  if (speeds.size() > 1) velocity = std::make_unique<JoinedField>(std::move(speeds));
  Cutter(std::move(fields), std::move(velocity), turn, std::stod(arguments[1]),
         std::string_view(arguments[2]) == "empty")
      .run();
}

}  // namespace
}  // namespace ferry::vdb

int main(int count, char** arguments) {
  if (count < 10 || count % 5 != 0) {
    std::cerr << "ferry-vdb reads OpenVDB files for ferry, which starts it by itself\n";
    return 1;
  }
  std::FILE* const pipe = ferry::vdb::pipe_to_ferry();
  std::string culprit;
  try {
    // The stacks of more threads would count against its memory.
    tbb::task_arena(1).execute([&] {
      ferry::vdb::run({arguments + 1, arguments + count}, culprit);
    });
    return std::fflush(pipe) == 0 ? 0 : 1;
  } catch (const ferry::vdb::Refusal& refusal) {
    std::cerr << culprit << ": " << refusal.what();
  } catch (const std::bad_alloc&) {
    std::cerr << culprit << ": needs more --memory, or is damaged";
  } catch (const std::ios::failure&) {
    std::cerr << culprit << ": is cut short";
  } catch (const std::exception& error) {
    std::cerr << culprit << ": is damaged: " << error.what();
  }
  return ferry::vdb::kExitForBadInput;
}
