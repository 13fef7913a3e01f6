#include "import/primvar_tables.h"

#include <mutex>

#include "import/spill_array.h"
#include "scene/texture.h"
#include "shading/network/primvar_layout.h"

namespace ferry {
namespace {

constexpr AssetKey kOwnTable = 2;  // The key of a real image is odd.
constexpr uint32_t kUsualWidth = 126;

struct Place {
  uint32_t column;
  uint32_t row;
};

// Where each vertex, or each point of a strand, has its values.
struct Layout {
  std::vector<Place> places;
  std::vector<uint32_t> sources;  // The number that each had in the mesh as it was given.
};

template <typename T>
void pick(std::vector<T>& values, std::span<const uint32_t> sources) {
  if (values.empty()) return;
  std::vector<T> picked;
  picked.reserve(sources.size());
  for (const uint32_t source : sources) picked.push_back(values.at(source));
  values = std::move(picked);
}

// The corner of `triangle` that `other` lacks, if they have the rest in common.
std::optional<size_t> lone_corner(const std::array<uint32_t, 3>& triangle,
                                  const std::array<uint32_t, 3>& other) {
  const auto is_lone = [&](uint32_t vertex) { return std::ranges::count(other, vertex) != 1; };
  if (std::ranges::count_if(triangle, is_lone) != 1) return std::nullopt;
  return std::ranges::find_if(triangle, is_lone) - triangle.begin();
}

// Gives each triangle, with the next if they share an edge, a square and vertices of its own.
Layout lay_out_triangles(Mesh& mesh) {
  const uint32_t squares_in_band = max<uint32_t>(kUsualWidth / 2, mesh.triangles.size() / 256);
  Layout layout;
  for (uint32_t next = 0, square = 0; next < mesh.triangles.size(); ++next, ++square) {
    const auto place = [&](uint32_t& vertex, uint32_t right, uint32_t down) {
      layout.places.push_back(
          {2 * (square % squares_in_band) + right, 2 * (square / squares_in_band) + down});
      layout.sources.push_back(vertex);
      vertex = layout.sources.size() - 1;
    };
    std::array<uint32_t, 3>& first = mesh.triangles[next];
    std::array<uint32_t, 3>& second =
        mesh.triangles[min<size_t>(next + 1, mesh.triangles.size() - 1)];
    const std::array<uint32_t, 3> given = first;
    const std::optional<size_t> own = lone_corner(first, second);
    const std::optional<size_t> opposite = lone_corner(second, first);
    place(first[own.value_or(0)], 1, 0);
    place(first[(own.value_or(0) + 1) % 3], 1, 1);
    place(first[(own.value_or(0) + 2) % 3], 0, 0);
    if (!own || !opposite) continue;
    for (size_t corner = 0; corner < 3; ++corner) {
      if (corner == opposite) {
        place(second[corner], 0, 1);
      } else {
        second[corner] = first[std::ranges::find(given, second[corner]) - given.begin()];
      }
    }
    ++next;
  }
  pick(mesh.positions, layout.sources);
  pick(mesh.normals, layout.sources);
  pick(mesh.uvs, layout.sources);
  for (MeshKey& key : mesh.later_keys) {
    pick(key.positions, layout.sources);
    pick(key.normals, layout.sources);
  }
  return layout;
}

Layout lay_out_strands(const Strands& strands) {
  const uint32_t width = max(kUsualWidth, std::ranges::max(strands.counts));
  if (width >= kMaxTextureSide)
    throw BadInput("a curve with so many primvars may have {} segments", kMaxTextureSide - 2);
  Layout layout;
  Place next{};
  for (const uint32_t count : strands.counts) {
    if (next.column + count > width) next = {0, next.row + 1};
    for (uint32_t point = 0; point < count; ++point, ++next.column) {
      layout.sources.push_back(layout.places.size());
      layout.places.push_back(next);
    }
  }
  return layout;
}

// The width and the texels of a table. It has a spare column, so that each place starts a square.
std::pair<uint32_t, std::vector<float>> fill(std::span<const Place> places, uint32_t channels,
                                             auto value_at) {
  Place last{};
  for (const auto [column, row] : places) last = {max(last.column, column), max(last.row, row)};
  const size_t width = last.column + 2;
  std::vector<float> values(width * 2 * (last.row / 2 + 1) * channels);
  for (size_t i = 0; i < places.size(); ++i) {
    for (uint32_t channel = 0; channel < channels; ++channel) {
      values[texture_row_of(places[i].row, channel, channels) * width + places[i].column] =
          value_at(i, channel);
    }
  }
  return {width, std::move(values)};
}

}  // namespace

struct PrimvarTables::Spool {
  explicit Spool(std::filesystem::path folder) : scratch(std::move(folder)) {}

  const std::filesystem::path scratch;
  std::mutex mutex;
  SpillArray<uint32_t> texels{scratch};
};

TextureBinding primvar_table_binding(uint32_t channels) {
  return {.texture = kOwnTable,
          .strength = static_cast<float>(channels),
          .target = TextureTarget::kNetwork,
          .wrap_u = Wrap::kClamp,
          .wrap_v = Wrap::kClamp};
}

PrimvarTables::PrimvarTables(SceneSink& sink)
    : sink_(sink), spool_(std::make_shared<Spool>(sink.scratch())) {}

bool reads_own_table(const Material& material) {
  return std::ranges::count(material.bindings, kOwnTable, &TextureBinding::texture) > 0;
}

Mesh PrimvarTables::tabulate(Mesh mesh) const {
  const std::vector<std::vector<Vec2f>> pairs = std::exchange(mesh.primvars, {});
  if (!reads_own_table(*mesh.material)) return mesh;
  const auto material = std::make_shared<Material>(*mesh.material);
  TextureBinding& table =
      *std::ranges::find(material->bindings, kOwnTable, &TextureBinding::texture);
  const auto channels = static_cast<uint32_t>(table.strength);

  const bool has_strands = !mesh.strands.empty();
  const auto [places, sources] =
      has_strands ? lay_out_strands(mesh.strands) : lay_out_triangles(mesh);
  std::vector<Vec2f>& uvs = has_strands ? mesh.strands.second_uvs : mesh.second_uvs;
  uvs.clear();
  for (const auto [column, row] : places)
    uvs.push_back({static_cast<float>(column), static_cast<float>(row)});
  const auto [width, values] =
      fill(places, channels, [&, &sources = sources](size_t place, uint32_t channel) {
        if (channel / 2 >= pairs.size() || pairs[channel / 2].empty()) return 0.0f;
        const auto [first, second] = pairs[channel / 2].at(sources[place]);
        return channel % 2 == 0 ? first : second;
      });
  table.texture = add(width, values);
  mesh.material = material;
  return mesh;
}

AssetKey PrimvarTables::add_instances(std::span<const float> rows, uint32_t channels) const {
  std::vector<Place> places(rows.size() / channels);
  for (uint32_t number = 0; number < places.size(); ++number)
    places[number] = {number % kInstancesInRow, number / kInstancesInRow};
  const auto [width, values] = fill(places, channels, [&](size_t number, uint32_t channel) {
    return rows[number * channels + channel];
  });
  return add(width, values);
}

AssetKey PrimvarTables::add(uint32_t width, std::span<const float> values) const {
  if (!std::ranges::all_of(values, [](float value) { return std::isfinite(value); }))
    throw BadInput("a primvar that its material reads is not finite");
  const size_t count = values.size();
  const AssetKey key = hash_bytes(bytes_of(values), width) | 1;
  uint64_t first = 0;
  {
    const std::lock_guard lock(spool_->mutex);
    first = spool_->texels.size();
    for (const float value : values) spool_->texels.push_back(std::bit_cast<uint32_t>(value));
  }
  const auto load = [spool = spool_, first, count, width] {
    const std::lock_guard lock(spool->mutex);
    return TexelImage{width, static_cast<uint32_t>(count / width), TexelFormat::kFloat,
                      spool->texels.read(first, count)};
  };
  sink_.add_texture({key, "a table of primvars", count * sizeof(float), load, count});
  return key;
}

}  // namespace ferry
