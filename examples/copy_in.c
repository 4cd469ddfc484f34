// Copies standard input to a file with the C API: DCFS_CONFIG=client.toml example_copy_in /path < input
#include <dcfs/dcfs.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(ssize_t result) {
  if (result >= 0) return;
  fprintf(stderr, "%s\n", dcfs_get_error_message());
  exit(1);
}

int main(int argument_count, char** arguments) {
  static char buffer[1 << 20];
  dcfs_client* client = NULL;
  dcfs_file* file = NULL;
  if (argument_count != 2) return 2;
  exit_on_error(dcfs_connect(NULL, &client));
  exit_on_error(dcfs_open(client, arguments[1], O_WRONLY | O_CREAT | O_TRUNC, 0666, &file));
  for (size_t size; (size = fread(buffer, 1, sizeof(buffer), stdin)) > 0;)
    exit_on_error(dcfs_write(file, buffer, size));
  exit_on_error(dcfs_close(file));
  exit_on_error(dcfs_disconnect(client));
  return ferror(stdin) ? 1 : 0;
}
