// A journal's small syncs beside four writers of checkpoints, with and without priorities for the disk.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int mode; static volatile long mb[4]; static char big[2<<20];
static void prio(int class){ if(syscall(SYS_ioprio_set,1,0,class<<13|4)) perror("ioprio"); }
static double now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
static void *bulk(void *_){int f=open(".",O_TMPFILE|O_WRONLY,0600);for(long n=0;;n++){int m=mode;if(m==3){usleep(2000);continue;}prio(m==2?3:2);if(n%32==0)ftruncate(f,0);pwrite(f,big,sizeof big,n%32*sizeof big);fdatasync(f);__sync_fetch_and_add(&mb[m],2);}}
static int cmp(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
static double t[4][20000]; static int n[4];
int main(void){for(int i=0;i<sizeof big;i++)big[i]=rand();int f=open(".",O_TMPFILE|O_WRONLY,0600);for(int i=0;i<4096;i++)write(f,big,4096);fsync(f);
 pthread_t p;for(int i=0;i<4;i++)pthread_create(&p,0,bulk,0);
 for(int r=0;r<32;r++){mode=r%4;prio(mode==1?1:2);usleep(30000);for(double e=now()+300;now()<e;){double a=now();pwrite(f,big+n[mode],4096,rand()%4096*4096L);fdatasync(f);t[mode][n[mode]++]=now()-a;usleep(1500);}}
 char*names[]={"same class","journal real-time","writers idle","no writers"};
 for(int m=0;m<4;m++){qsort(t[m],n[m],8,cmp);printf("%s: n %d p50 %.2f p99 %.2f max %.1f ms, %ld MB/s\n",names[m],n[m],t[m][n[m]/2],t[m][n[m]*99/100],t[m][n[m]-1],(long)(mb[m]/2.64));}}
