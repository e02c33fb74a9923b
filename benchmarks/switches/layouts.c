#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <pthread.h>
#include <unistd.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#define H (2ul<<20)
typedef struct {char *at,*copy; size_t n;} R;
static R text,mod; static int count;
static void find(R*r,const char*what,int lead){
  FILE*f=fopen("/proc/self/maps","r"); char l[999]; unsigned long a,b,pa=0; char p[9];
  while(fgets(l,999,f)){ sscanf(l,"%lx-%lx %s",&a,&b,p); if(strstr(l,what)&&p[2]=='x'){ if(lead)a=pa; r->at=(char*)a; r->n=b-a; break;} pa=a; }
  fclose(f); if(!r->n) return;
  char*m=mmap(0,r->n+3*H,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0); m=(char*)(((size_t)m+H-1)&~(H-1))+((size_t)r->at&(H-1));
  madvise(m,r->n,MADV_HUGEPAGE); memcpy(m,r->at,r->n); mprotect(m,r->n,5); r->copy=m;
}
static void apply(R*r){ if(r->n&&mremap(r->copy,r->n,r->n,MREMAP_MAYMOVE|MREMAP_FIXED,r->at)==MAP_FAILED) abort(); }
static void prepare(void){ if(!count++){ find(&text,"/driftwood\n",1); find(&mod,"/modules/",0);} }
static void child(void){ int v=count%4; char n[9]; sprintf(n,"v%d",v); prctl(PR_SET_NAME,n);
  if(v>=1) apply(&text); else munmap(text.copy,text.n);
  if(v>=2) apply(&mod); else munmap(mod.copy,mod.n);
  if(v>=3){ mallopt(M_TOP_PAD,6<<20); mallopt(M_TRIM_THRESHOLD,64<<20); char*b=sbrk(0); while(sbrk(0)==b) *(volatile char*)malloc(24)=0;
    char*al=(char*)(((size_t)b+H-1)&~(H-1)); madvise(al,4<<20,MADV_HUGEPAGE); char*p; do p=malloc(4000); while(p<al); }
}
__attribute__((constructor)) static void init(int c,char**v){
  if(c>2&&!strcmp(v[1],"node")){ if(!strcmp(v[2],"worker")) pthread_atfork(prepare,0,child);
   else if(!access("hugenodes",0)&&(!strcmp(v[2],"executor")||!strcmp(v[2],"anchor"))){find(&text,"/driftwood\n",1);apply(&text);} }
}
