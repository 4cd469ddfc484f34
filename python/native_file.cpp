#include "native_file.h"

#include <algorithm>
#include <cstdio>

#include "library/internal_api.h"

namespace dcfs::python {
namespace {

constexpr size_t kBlockSize = 4096;

std::span<std::byte> get_span(const py::bytes& data) {
  return std::as_writable_bytes(std::span(PyBytes_AS_STRING(data.ptr()), PyBytes_GET_SIZE(data.ptr())));
}

// `data` must have no other reference.
void resize_bytes(py::bytes& data, size_t size) {
  if (size > PY_SSIZE_T_MAX) throw std::bad_alloc();
  PyObject* object = data.release().ptr();
  if (_PyBytes_Resize(&object, static_cast<Py_ssize_t>(size)) != 0) throw py::error_already_set();
  data = py::reinterpret_steal<py::bytes>(object);
}

py::bytes allocate_bytes(size_t size) {
  if (size > PY_SSIZE_T_MAX) throw std::bad_alloc();
  PyObject* object = PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size));
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::bytes>(object);
}

}  // namespace

template <typename Function>
auto File::record_write_failure(Function function) {
  try {
    return function();
  } catch (const dcfs::Error& error) {
    // A forked child inherits the parent's buffers, which it must not write.
    if (is_error_output_enabled_ && process_key_ == get_process_key()) {
      std::fprintf(stderr, "dcfs: %s was not closed, and its writes have failed: %s\n", path_.c_str(), error.what());
      is_error_output_enabled_ = false;
    }
    has_failed_write_ = true;
    throw;
  }
}

File::File(dcfs::File file, std::string path, int flags, py::object get_client)
    : file_(std::make_shared<dcfs::File>(std::move(file))),
      path_(std::move(path)),
      is_writable_((flags & O_ACCMODE) != O_RDONLY),
      get_client_(std::move(get_client)) {}

File::~File() {
  is_error_output_enabled_ = is_writable_;
  try {
    close();
  } catch (const dcfs::Error&) {  // NOLINT(bugprone-empty-catch): close() has printed it.
  }
}

SharedObject<dcfs::File> File::share() {
  if (!is_writable_ && !is_closed() && process_key_ != get_process_key()) reopen_in_child();
  check_open();
  return file_;
}

void File::check_open() const {
  if (is_closed()) throw py::value_error("I/O operation on closed file");
}

void File::reopen_in_child() {
  const SharedObject<dcfs::File> inherited = file_;
  const Client client = py::object(get_client_)().cast<Client>();
  SharedObject<dcfs::File> reopened(client.run([&](const dcfs::Client& owner) {
    dcfs_file* file = nullptr;
    dcfs::detail::check_result(dcfs_internal_reopen(owner.get(), inherited.get()->get(), &file));
    return std::make_shared<dcfs::File>(file);
  }));
  // Another thread may have reopened or closed the file meanwhile.
  if (file_.get() != inherited.get()) return;
  process_key_ = get_process_key();
  file_ = std::move(reopened);
}

py::bytes File::read(size_t length, std::optional<int64_t> offset) {
  py::bytes data = allocate_bytes(length);
  const std::span<std::byte> buffer = get_span(data);
  resize_bytes(data,
               run([&](const dcfs::File& file) { return offset ? file.pread(buffer, *offset) : file.read(buffer); }));
  return data;
}

// Each read ends on a block boundary beyond the known size, and the first short one is the last. Otherwise two reads
// could return parts of two versions of one block.
py::bytes File::read_all() {
  const SharedObject<dcfs::File> shared = share();
  const auto [start, file_size] = shared.run(
      [](const dcfs::File& file) { return std::pair<size_t, size_t>(file.seek(0, SEEK_CUR), file.stat().st_size); });
  py::bytes data;
  for (size_t size = 0, expected_end = std::max(start, file_size);; expected_end = start + size + size / 8) {
    resize_bytes(data, (expected_end / kBlockSize + 1) * kBlockSize - start);
    const std::span<std::byte> buffer = get_span(data).subspan(size);
    const size_t count = shared.run([&](const dcfs::File& file) { return file.read(buffer); });
    size += count;
    if (count == buffer.size()) continue;
    resize_bytes(data, size);
    return data;
  }
}

size_t File::read_into(py::handle object, std::optional<int64_t> offset) {
  const PinnedBuffer buffer(object, PyBUF_WRITABLE);
  return run([&](const dcfs::File& file) {
    return offset ? file.pread(buffer.get_span(), *offset) : file.read(buffer.get_span());
  });
}

size_t File::write(py::handle object, std::optional<int64_t> offset) {
  const PinnedBuffer data(object, PyBUF_SIMPLE);
  return record_write_failure([&] {
    return run([&](const dcfs::File& file) {
      return offset ? file.pwrite(data.get_span(), *offset) : file.write(data.get_span());
    });
  });
}

void File::flush() {
  check_open();
  if (syncs_on_flush_ && process_key_ == get_process_key()) sync();
}

void File::sync() {
  record_write_failure([&] { run([](const dcfs::File& file) { file.sync(); }); });
}

void File::close() {
  const py::object get_client = std::move(get_client_);  // It keeps the connection alive.
  const SharedObject<dcfs::File> shared = std::move(file_);
  if (shared.get() == nullptr || process_key_ != get_process_key()) return;
  const bool is_in_use = !shared.is_last_reference();
  record_write_failure([&] { shared.run([&](dcfs::File& file) { is_in_use ? file.sync() : file.close(); }); });
}

}  // namespace dcfs::python
